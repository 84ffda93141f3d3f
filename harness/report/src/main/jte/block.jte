@import java.util.function.UnaryOperator
@import org.lossmeter.report.view.Block
@import org.lossmeter.report.view.Paragraph
@param Block block
@param String worstUrl = null
@param UnaryOperator<String> firstCellUrl = null
<div class="block ${block.style()}">
@if(!block.heading().isEmpty())
  <header><h3>${block.heading()}</h3>@if(worstUrl != null) <a href="${worstUrl}">Worst trial</a>@endif</header>
@endif
@for(Paragraph paragraph : block.paragraphs())
  @if(paragraph.kind() == Paragraph.Kind.COMMAND)
    <p><b>${paragraph.label()}:</b></p>
    @template.command(paragraph.text())
  @else
    <p class="${paragraph.kind().name().toLowerCase(java.util.Locale.ROOT)}">@if(!paragraph.label().isEmpty())<b>${paragraph.label()}: </b>@endif${paragraph.text()}</p>
  @endif
@endfor
@if(!block.table().rows().isEmpty())
  @template.table(table = block.table(), firstCellUrl = firstCellUrl, stackable = true)
@endif
</div>
