@import org.lossmeter.report.html.TrialDetail
@import org.lossmeter.report.view.TrialView
@param TrialDetail detail
!{TrialView view = detail.view();}
<div class="columns">
<div>
@template.list("Reasons", view.listReasons())
@template.list("Caveats", view.listCaveats())
@if(view.result().counts() != null)
  <h4>Every issued write</h4>
  @template.table(TrialView.tabulateCounts(view.result().counts()))
@endif
@template.list("Cause", view.listCauses())
@template.list("Anomalies", view.listAnomalies())
@template.list("Evidence", view.listEvidence())
</div>
<div>
@if(detail.lossPlot() != null)
  @template.lossPlot(detail.lossPlot())
  @if(detail.hasOmittedRanges())
    <p class="note">There are too many ranges to plot. Each client's later ranges are drawn as one, without their gaps.</p>
  @endif
@elseif(!view.result().lossWindows().isEmpty())
  <p class="note">No client that lost writes has a fault marker, so there are no offsets to plot.</p>
@endif
@if(detail.loadPlot() != null)
  @template.loadPlot(detail.loadPlot())
@endif
</div>
</div>
!{String command = view.formatRerunCommand().orElse(null);}
@if(command != null)
  <h4>Rerun</h4>
  <pre>${command}</pre>
@endif
