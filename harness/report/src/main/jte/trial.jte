@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.Timeline
@import org.lossmeter.report.html.TrialDetail
@import org.lossmeter.report.view.Block
@import org.lossmeter.report.view.CampaignView
@import org.lossmeter.report.view.Phrases
@import org.lossmeter.report.view.RoundView
@import org.lossmeter.report.view.TrialView
@import org.lossmeter.result.TrialResult
@param TrialDetail detail
!{TrialView view = detail.view();}
!{TrialResult result = view.result();}
@template.layout(title = "lossmeter trial: " + result.verdict().getLabel(), content = @`
<header>
  <b>lossmeter trial report</b>
  @if(result.trial() != null)
    !{var labels = result.trial().labels();}
    @if(labels.containsKey("profile"))
      <small>profile ${labels.get("profile")}, <a href="../../report.html#matrix">campaign ${labels.get("campaign_id")}</a> of ${labels.get("campaign_started_at")}</small>
    @endif
    <small>attempt ${result.trial().attemptId()}, seed ${result.trial().seed()}, build ${result.trial().buildVersion()}</small>
  @endif
</header>
<section class="banner ${result.verdict().getLabel()}">
  <span class="badge" id="verdict">${result.verdict().getLabel()}</span>
  <b>Did ${view.namesRounds() ? "any round" : view.isRecovery() ? "the recovery" : "the failover"} lose acknowledged writes?</b>
  <h1>${detail.formatAnswer()}</h1>
  <p>${view.describeLoss()}</p>
  @template.block(block = view.summarizeSetup())
  <p>${view.describeRounds()} ${view.describeTimings()}</p>
  @if(view.belongsToChain() && result.trial().labels().containsKey("profile"))
    <p>This attempt ran only a part of its trial's rounds. <a href="../../report.html#${CampaignView.CONTINUATIONS}">The campaign's report links any attempts that ran the others.</a></p>
  @endif
</section>
<section id="causes">
@for(Block cause : view.listCauses())
  @template.block(block = cause)
@endfor
</section>
@template.trialDetail(detail, true)
@if(view.namesRounds())
  <section id="rounds">
    <h2>${view.hasRounds() ? "Rounds" : "Kept rounds"}, worst first</h2>
    !{var commands = view.indexReplayCommands();}
    @for(RoundView round : view.listRounds().stream().limit(TrialDetail.MAX_TIMELINES).toList())
      !{Timeline timeline = detail.createTimeline(round.round().number());}
      <details class="${round.round().verdict().getLabel()}">
        <summary id="round-${round.round().number()}">${round.describeRound()}</summary>
        <div class="attempt">
          @template.list("Reasons", Phrases.describeReasons(round.round().reasons(), round.round().reasonDetails()))
          @if(timeline != null)
            @template.timeline(timeline)
          @endif
          @if(!commands.isEmpty())
            @template.command(commands.get(round.round().number()))
          @endif
        </div>
      </details>
    @endfor
    @if(result.listJudgedRounds().size() > TrialDetail.MAX_TIMELINES)
      <p class="note">${Numbers.formatCount(result.listJudgedRounds().size() - TrialDetail.MAX_TIMELINES, "more round")} in result.json.</p>
    @endif
  </section>
@endif
@if(!result.lossWindows().isEmpty())
  <section id="windows">
    <h2>Loss windows by client</h2>
    <p class="note"><code>lossmeter writes</code> lists every lost write. Resolution is the number of
      writes that the client sent while the fault was being injected.</p>
    @template.table(table = view.tabulateWindows(TrialDetail.MAX_WINDOW_ROWS), stackable = true)
    <p class="note">${view.describeOmittedWindows(TrialDetail.MAX_WINDOW_ROWS)}</p>
  </section>
@endif
`)
