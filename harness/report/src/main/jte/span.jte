@import org.lossmeter.report.html.AxisTick
@import org.lossmeter.report.html.Timeline
@param Timeline.Span span
@param int y
@param int height
<rect class="${span.style()}" x="${AxisTick.formatPercent(span.x())}" width="${AxisTick.formatPercent(span.width())}" y="${y}" height="${height}"/>
