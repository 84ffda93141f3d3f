@import org.lossmeter.report.html.AxisTick
@import org.lossmeter.report.html.LoadPlot
@param String style
@param String path
@param int y
<svg y="${y}" height="${LoadPlot.HEIGHT}" viewBox="0 0 ${AxisTick.WIDTH} ${LoadPlot.HEIGHT}" preserveAspectRatio="none"><path class="${style}" d="${path}"/></svg>
