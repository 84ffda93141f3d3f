@import java.util.List
@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.html.LossBar
@import org.lossmeter.report.html.TrialDetail
@import org.lossmeter.report.view.AttemptEntry
@import org.lossmeter.report.view.ContinuationLink
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.TrialView
@param LossBar bar
@param int rank
@param TrialDetail detail
@param List<ContinuationLink> links
@param String campaignLabel = ""
!{AttemptEntry entry = bar.entries().get(rank);}
!{TrialView view = detail.view();}
<details class="${entry.getStyle()}" open="${rank == 0}">
<summary id="${CampaignPage.formatAnchor(entry.attempt().directory())}"><span class="badge">${entry.attempt().awaitsCollection() ? entry.attempt().formatVerdict() : view.result().verdict().getLabel()}</span>
@if(rank == 0 && bar.entries().size() > 1)
  <b>Worst:</b>
@endif
${entry.trial().trialId()}${campaignLabel}. ${view.describeLoss()}@if(!entry.describeUnresolved().isEmpty()) <b>${entry.describeUnresolved()}</b>@endif</summary>
<article class="attempt">
<p>${view.describeRounds()} ${view.describeTimings()}</p>
<nav><a href="#${bar.anchor()}">Back to the chart</a> <a href="${CampaignPage.formatReportUrl(entry.attempt().directory())}">All rounds and clients: ${entry.attempt().directory()}</a>
@for(ContinuationLink link : links)
  @if(link.earlier().directory().equals(entry.attempt().directory()))
    <a href="${CampaignPage.formatReportUrl(link.later().directory())}">Continued by ${link.later().directory()}</a>
  @elseif(link.later().directory().equals(entry.attempt().directory()))
    <a href="${CampaignPage.formatReportUrl(link.earlier().directory())}">Continues ${link.earlier().directory()}</a>
  @endif
@endfor
</nav>
@if(entry.attempt().calibration() != null)
  <p>Calibration ${entry.attempt().calibration().status().getLabel()}: ${Phrases.describeCalibration(entry.attempt().calibration())}.</p>
@endif
@template.trialDetail(detail, false)
</article>
</details>
