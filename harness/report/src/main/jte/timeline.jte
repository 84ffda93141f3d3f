@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.AxisTick
@import org.lossmeter.report.html.LoadPlot
@import org.lossmeter.report.html.Milestone
@import org.lossmeter.report.html.Timeline
@param Timeline timeline
!{int bottom = 86 + 34 * timeline.lanes().size();}
<figure>
<svg height="${bottom + 18}" role="img" aria-label="Ack rate, node roles and events of the failover">
<text y="11">Acks per second${timeline.rate() == null ? ": not sampled" : ", " + timeline.rate().describeRate()}</text>
<rect class="frame" y="32" width="100%" height="${LoadPlot.HEIGHT}"/>
@for(Timeline.Span outage : timeline.outages())
  @template.span(outage, 32, LoadPlot.HEIGHT)
@endfor
@if(timeline.rate() != null)
  @if(timeline.rate().unsampledMillis() > 0)
    @template.span(timeline.rate().createUnsampledSpan(), 32, LoadPlot.HEIGHT)
  @endif
  @template.area("rate", timeline.rate().ratePath(), 32)
@endif
@for(AxisTick marker : timeline.markers())
  <svg x="${AxisTick.formatPercent(marker.x())}"><path class="fault" d="M0 30V86"/><text class="marker" y="27">${marker.label()}</text></svg>
@endfor
@for(int index = 0; index < timeline.lanes().size(); index++)
  !{Timeline.Lane lane = timeline.lanes().get(index);}
  <text y="${98 + 34 * index}" class="${lane.lostCount() > 0 ? "lossy" : null}">${lane.node()}${lane.lostCount() > 0 ? " acknowledged " + Numbers.formatCount(lane.lostCount(), "lost write") : ""}</text>
  @for(Timeline.Span span : lane.roles())
    @template.span(span, 102 + 34 * index, 10)
  @endfor
  @for(Timeline.Span span : lane.acks())
    @template.span(span, 113 + 34 * index, 4)
  @endfor
@endfor
@for(AxisTick tick : timeline.ticks())
  <text class="tick" x="${AxisTick.formatPercent(tick.x())}" y="${bottom + 13}">${tick.label()}</text>
@endfor
</svg>
<figcaption><i class="primary">writable</i> <i class="replica">read-only</i> <i class="unreachable">unreachable</i> <i class="unobserved">not observed</i> <i class="acks">acks (thin bar)</i> <i class="outage">downtime</i></figcaption>
</figure>
<ol>
@for(Milestone milestone : timeline.milestones())
  <li><b>${timeline.formatOffset(milestone)}</b> ${milestone.text()}</li>
@endfor
</ol>
