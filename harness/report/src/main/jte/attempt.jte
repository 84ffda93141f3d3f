@import org.lossmeter.report.html.AttemptEntry
@import org.lossmeter.report.html.MatrixCell
@import org.lossmeter.report.html.TrialDetail
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.TrialView
@param MatrixCell cell
@param int rank
@param TrialDetail detail
!{AttemptEntry entry = cell.entries().get(rank);}
!{TrialView view = detail.view();}
<details class="${entry.getStyle()}" open="${rank == 0}">
<summary id="${entry.getAnchor()}"><span class="badge">${view.result().verdict().getLabel()}</span>
@if(rank == 0 && cell.entries().size() > 1)
  <b>Worst:</b>
@endif
${entry.trial().trialId()}. ${view.describeLoss()}</summary>
<article class="attempt">
<p>${view.describeRounds()} ${view.describeTimings()}</p>
<nav><a href="#${cell.anchor()}">Back to the matrix</a> <a href="${AttemptEntry.formatReportUrl(entry.attempt().directory())}">All rounds and clients: ${entry.attempt().directory()}</a></nav>
@if(entry.attempt().calibration() != null)
  <p>Calibration ${entry.attempt().calibration().status().getLabel()}: ${Phrases.describeCalibration(entry.attempt().calibration())}.</p>
@endif
@template.trialDetail(detail, false)
</article>
</details>
