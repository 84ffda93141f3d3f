@import java.util.List
@param String heading
@param List<String> items
@if(!items.isEmpty())
  <h4>${heading}</h4>
  <ul>
  @for(String item : items)
    <li>${item}</li>
  @endfor
  </ul>
@endif
