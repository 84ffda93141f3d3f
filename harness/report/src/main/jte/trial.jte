@import org.lossmeter.common.Numbers
@import org.lossmeter.result.TrialResult
@import org.lossmeter.report.html.TrialDetail
@param TrialDetail detail
!{TrialResult result = detail.view().result();}
@template.layout(title = "lossmeter trial: " + result.verdict().getLabel(), content = @`
<header>
  <b>lossmeter trial report</b>
  @if(result.trial() != null)
    !{var labels = result.trial().labels();}
    @if(labels.containsKey("profile"))
      <small>profile ${labels.get("profile")}, campaign ${labels.get("campaign_id")} of ${labels.get("campaign_started_at")}</small>
    @endif
    <small>attempt ${result.trial().attemptId()}, seed ${result.trial().seed()}, build ${result.trial().buildVersion()}</small>
  @endif
</header>
<section class="banner ${result.verdict().getLabel()}">
  <span class="badge" id="verdict">${result.verdict().getLabel()}</span>
  <b>Did the ${detail.view().isRecovery() ? "recovery" : "failover"} lose acknowledged writes?</b>
  <h1>${detail.formatAnswer()}</h1>
  <p>${detail.view().describeLoss()}</p>
</section>
@template.trialDetail(detail)
@if(!result.lossWindows().isEmpty())
  <section id="windows">
    <h2>Loss windows by client</h2>
    <p class="note">A window of several ranges has gaps; <code>lossmeter writes</code> lists every lost write. Resolution is the number of
      writes that the client sent while the fault was being injected.</p>
    @template.table(detail.view().tabulateWindows(TrialDetail.MAX_WINDOW_ROWS))
    @if(result.lossWindows().size() > TrialDetail.MAX_WINDOW_ROWS)
      <p class="note">${Numbers.formatCount(result.lossWindows().size() - TrialDetail.MAX_WINDOW_ROWS, "more client")} in result.json.</p>
    @endif
  </section>
@endif
`)
