@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.LoadPlot
@param LoadPlot plot
<h4>Load and ledger lag</h4>
<figure>
<svg viewBox="0 -16 ${LoadPlot.WIDTH} 156" role="img" aria-label="Ack rate and ledger lag during the load">
<text y="-5">Acks per second, peak ${Numbers.formatCount(plot.peakRate())}</text>
<rect class="frame" width="${LoadPlot.WIDTH}" height="${LoadPlot.HEIGHT}"/>
<polygon class="rate" points="${plot.ratePoints()}"/>
@for(long x : plot.faultPositions())
<path class="fault" d="M${x} 0v${LoadPlot.HEIGHT}"/>
@endfor
@if(!plot.faultPositions().isEmpty())
<text x="${LoadPlot.WIDTH}" y="-5" text-anchor="end">Dashed: the fault's first step</text>
@endif
<g transform="translate(0 72)">
<text y="-5">Bytes awaiting ledger commit, peak ${Numbers.formatCount(plot.peakBacklogBytes())}</text>
<rect class="frame" width="${LoadPlot.WIDTH}" height="${LoadPlot.HEIGHT}"/>
<polygon class="backlog" points="${plot.backlogPoints()}"/>
<text y="64">0 s</text>
<text x="${LoadPlot.WIDTH}" y="64" text-anchor="end">${Numbers.formatCount(plot.durationSeconds())} s</text>
</g>
</svg>
</figure>
