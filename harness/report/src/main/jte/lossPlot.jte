@import org.lossmeter.common.Numbers
@import org.lossmeter.report.html.AxisTick
@import org.lossmeter.report.html.LossPlot
@param LossPlot plot
<h4>Loss windows</h4>
<figure>
<svg viewBox="-64 -16 ${LossPlot.WIDTH + 84} 236" role="img" aria-label="Lost writes by client and sequence offset" text-anchor="middle">
<rect class="frame" width="${LossPlot.WIDTH}" height="200"/>
@for(AxisTick tick : plot.ticks())
  <path class="grid" d="M${tick.x()} 0V204"/><text x="${tick.x()}" y="216">${tick.label()}</text>
@endfor
<svg width="${LossPlot.WIDTH}" height="200" viewBox="0 0 ${LossPlot.WIDTH} ${plot.bandCount()}" preserveAspectRatio="none">
<path class="injection" d="${plot.injectionPath()}"/>
<path class="lost" transform="translate(0 .5)" stroke-width="${plot.bandCount() > 50 ? "1" : ".7"}" d="${plot.lostPath()}"/>
</svg>
<path class="fault" d="M${plot.faultX()} 0V200"/><text x="${plot.faultX()}" y="-5">fault</text>
<text x="-5" y="10" text-anchor="end">client ${plot.firstClientId()}</text>
<text x="-5" y="198" text-anchor="end">client ${plot.lastClientId()}</text>
</svg>
<figcaption>Lost writes (red) of ${Numbers.formatCount(plot.clientCount(), "client")} in
${Numbers.formatCount(plot.bandCount(), "row")}, by sequence offset on a logarithmic axis. Offset 0 is the client's last
write before the fault. Yellow marks the writes sent during its injection.</figcaption>
</figure>
