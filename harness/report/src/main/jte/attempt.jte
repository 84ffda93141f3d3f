@import org.lossmeter.report.html.AttemptEntry
@import org.lossmeter.report.html.TrialDetail
@import org.lossmeter.report.view.Phrases
@param AttemptEntry entry
@param TrialDetail detail
<article class="attempt ${entry.getStyle()}">
<header>
<h3><span class="badge">${detail.view().result().verdict().getLabel()}</span>
${entry.trial().profile()}, ${entry.trial().fault()} <small>${Phrases.describeExpectation(entry.trial().expectation())}</small></h3>
<small><a href="${AttemptEntry.formatReportUrl(entry.attempt().directory())}">${entry.attempt().directory()}</a></small>
</header>
<p>${detail.view().describeLoss()}</p>
@if(entry.attempt().calibration() != null)
  <p>Calibration ${entry.attempt().calibration().status().getLabel()}: ${Phrases.describeCalibration(entry.attempt().calibration())}.</p>
@endif
@template.trialDetail(detail)
</article>
