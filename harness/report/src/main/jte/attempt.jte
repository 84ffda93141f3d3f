@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.html.LossBar
@import org.lossmeter.report.html.TrialDetail
@import org.lossmeter.report.view.AttemptEntry
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.TrialView
@param LossBar bar
@param int rank
@param TrialDetail detail
@param String campaignLabel = ""
!{AttemptEntry entry = bar.entries().get(rank);}
!{TrialView view = detail.view();}
<details class="${entry.getStyle()}" open="${rank == 0}">
<summary id="${CampaignPage.formatAnchor(entry.attempt().directory())}"><span class="badge">${view.result().verdict().getLabel()}</span>
@if(rank == 0 && bar.entries().size() > 1)
  <b>Worst:</b>
@endif
${entry.trial().trialId()}${campaignLabel}. ${view.describeLoss()}</summary>
<article class="attempt">
<p>${view.describeRounds()} ${view.describeTimings()}</p>
<nav><a href="#${bar.anchor()}">Back to the chart</a> <a href="${CampaignPage.formatReportUrl(entry.attempt().directory())}">All rounds and clients: ${entry.attempt().directory()}</a></nav>
@if(entry.attempt().calibration() != null)
  <p>Calibration ${entry.attempt().calibration().status().getLabel()}: ${Phrases.describeCalibration(entry.attempt().calibration())}.</p>
@endif
@template.trialDetail(detail, false)
</article>
</details>
