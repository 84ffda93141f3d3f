@import java.util.List
@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.AxisTick
@import org.lossmeter.report.html.LoadPlot
@param LoadPlot plot
@param List<Long> faultMillis
<h4>Load and ledger lag</h4>
<figure>
<svg height="164" role="img" aria-label="Ack rate and ledger lag during the load">
<text y="11">Acks per second, ${plot.describeRate()}</text>
<rect class="frame" y="16" width="100%" height="${LoadPlot.HEIGHT}"/>
@if(plot.unsampledMillis() > 0)
  @template.span(plot.createUnsampledSpan(), 16, LoadPlot.HEIGHT)
@endif
@template.area("rate", plot.ratePath(), 16)
@for(long millis : faultMillis)
  <rect class="acks fault-start" x="${AxisTick.formatPercent(plot.axis().toX(millis))}" y="60" width="1" height="12"/>
@endfor
<text y="91">Bytes awaiting ledger commit, peak ${Numbers.formatCount(plot.peakBacklogBytes())}</text>
<rect class="frame" y="96" width="100%" height="${LoadPlot.HEIGHT}"/>
@if(plot.unsampledMillis() > 0)
  @template.span(plot.createUnsampledSpan(), 96, LoadPlot.HEIGHT)
@endif
@template.area("backlog", plot.backlogPath(), 96)
<text y="160">0 s</text>
<text x="100%" y="160" text-anchor="end">${Numbers.formatCount(Math.round(plot.axis().endMillis() / 1000.0))} s</text>
</svg>
<figcaption>A black tick marks the first step of each fault. ${plot.describeUnsampled()}</figcaption>
</figure>
