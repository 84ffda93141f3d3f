@import org.lossmeter.report.html.CampaignPage
@import org.lossmeter.report.html.LossBar
@import org.lossmeter.report.view.FaultDescriptions
@import org.lossmeter.report.view.FaultResult
@param CampaignPage page
@for(var bars : page.groupBarsByFault())
  !{FaultResult first = bars.get(0).result();}
  <div class="chart">
    <h3>${first.formatFault()} <small>${FaultDescriptions.describeFault(first.row().fault())}</small></h3>
    <div>
    @for(LossBar bar : bars)
      !{FaultResult result = bar.result();}
      <div id="${bar.anchor()}" class="bar ${result.getStyle()}">
        <span>${result.profile().formatLabel()}</span>
        <svg aria-hidden="true"><rect opacity=".3" height="100%" width="${bar.formatWidth(result.getBounds().upper())}"/><rect height="100%" width="${bar.formatWidth(result.getBounds().lower())}"/></svg>
        <span><a href="${bar.entries().isEmpty() ? null : page.findUrl(bar.entries().get(0).attempt().directory())}">${result.describeLoss()}</a>
          <small>${result.formatRisk().map(risk -> "risk up to " + risk).orElse("")}</small></span>
      </div>
    @endfor
    </div>
  </div>
@endfor
