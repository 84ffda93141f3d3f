@import java.util.function.UnaryOperator
@import org.lossmeter.report.view.Table
@param Table table
@param UnaryOperator<String> firstCellUrl = null
@param boolean stackable = false
<div class="scroll"><table class="${stackable ? "stackable" : null}">
<thead><tr>
@for(Table.Column column : table.columns())
  <th class="${column.rightAligned() ? "number" : null}">${column.title()}</th>
@endfor
</tr></thead>
<tbody>
@for(var row : table.rows())
  <tr>
  @for(int index = 0; index < row.size(); index++)
    !{Table.Column column = table.columns().get(index);}
    @if(index == 0 && firstCellUrl != null)
      <td><a href="${firstCellUrl.apply(row.get(0))}">${row.get(0)}</a></td>
    @else
      <td class="${column.rightAligned() ? "number" : null}" data-title="${stackable ? column.title() : null}">${row.get(index)}</td>
    @endif
  @endfor
  </tr>
@endfor
</tbody>
</table></div>
