@import java.util.List
@import org.lossmeter.report.diagnosis.RoundFacts
@import org.lossmeter.report.html.LoadPlot
@import org.lossmeter.report.html.LossPlot
@import org.lossmeter.report.html.Timeline
@import org.lossmeter.report.html.TrialDetail
@import org.lossmeter.report.view.Block
@import org.lossmeter.report.view.TrialView
@param TrialDetail detail
@param boolean standalone
!{TrialView view = detail.view();}
!{int round = detail.findWorstRound();}
!{String suffix = detail.facts().size() > 1 ? " of round " + round + (view.hasRounds() ? ", the worst" : ", the last") : "";}
!{Timeline timeline = detail.createTimeline(round);}
!{LossPlot lossPlot = detail.createLossPlot(round);}
!{LoadPlot loadPlot = standalone ? detail.createLoadPlot() : null;}
<div class="columns">
<div>
@template.list("Reasons", view.listReasons())
@template.list("Diagnosis", standalone ? List.<String>of() : view.listCauses().stream().map(Block::heading).toList())
@template.list("Caveats", view.listCaveats())
@if(view.result().counts() != null)
  <h4>Every issued write</h4>
  @template.table(table = TrialView.tabulateCounts(view.result().counts()), stackable = true)
@endif
@template.list("Anomalies", view.listAnomalies())
@template.list("Evidence", view.listEvidence())
@template.list("Data for investigation", detail.retention())
@if(loadPlot != null)
  @template.loadPlot(loadPlot, detail.facts().values().stream().map(RoundFacts::faultMillis).toList())
@endif
</div>
<div>
@if(timeline != null)
  <h4>Timeline${suffix}</h4>
  @template.timeline(timeline)
@endif
@if(lossPlot != null)
  <h4>Loss windows${suffix}</h4>
  @template.lossPlot(lossPlot)
  @if(detail.listWindows(round).stream().anyMatch(window -> window.omitted() != null))
    <p class="note">There are too many ranges to plot. Each client's later ranges are drawn as one, without their gaps.</p>
  @endif
@elseif(!detail.listWindows(round).isEmpty())
  <p class="note">No client that lost writes has a fault marker, so there are no offsets to plot.</p>
@endif
@if(view.result().omittedLossWindows() != null)
  <p class="note">The trial has too many loss windows to list, so clients with small losses may be missing from the plot.</p>
@endif
</div>
</div>
!{String command = view.formatRerunCommand().orElse(null);}
@if(command != null)
  <h4>Rerun</h4>
  @template.command(command)
@endif
