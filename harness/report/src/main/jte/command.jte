@param String command
<%-- A line breaks between options rather than at a hyphen. --%>
<pre>@for(String option : command.split("(?<= )(?=--)", -1))<span>${option}</span>@endfor</pre>
