@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.AxisTick
@import org.lossmeter.report.html.LossPlot
@param LossPlot plot
<figure>
<svg height="176" role="img" aria-label="Lost writes by client and sequence offset">
<rect class="frame" y="16" width="100%" height="140"/>
@for(AxisTick tick : plot.ticks())
  <svg x="${AxisTick.formatPercent(tick.x())}"><path class="grid" d="M0 16V160"/><text class="tick" y="172">${tick.label()}</text></svg>
@endfor
<svg y="16" height="140" viewBox="0 0 ${LossPlot.WIDTH} ${plot.bandCount()}" preserveAspectRatio="none">
<path class="injection" d="${plot.injectionPath()}"/>
<path class="lost" transform="translate(0 .5)" stroke-width="${plot.bandCount() > 50 ? "1" : ".7"}" d="${plot.lostPath()}"/>
</svg>
<svg x="${AxisTick.formatPercent(plot.faultX())}"><path class="fault" d="M0 16V156"/><text class="tick" y="11">fault</text></svg>
</svg>
<figcaption>Lost writes (red) of ${Numbers.formatCount(plot.clientCount(), "client")}, from client ${plot.firstClientId()} at the top to
${plot.lastClientId()}, by sequence offset on a logarithmic axis. Offset 0 is the client's last write before the fault.
Yellow marks the writes sent during its injection.</figcaption>
</figure>
