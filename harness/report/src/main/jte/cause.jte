@import org.lossmeter.report.view.CauseView
@param CauseView cause
<dl>
@for(var paragraph : cause.paragraphs().entrySet())
  <dt>${paragraph.getKey()}</dt><dd>${paragraph.getValue()}</dd>
@endfor
@if(cause.command() != null)
  <dt>${cause.getCommandLabel()}</dt><dd>@template.command(cause.command())</dd>
@endif
</dl>
