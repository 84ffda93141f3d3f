# The layout of a campaign's report

## Problem

The demo's first screen named neither its fault nor the two controls' losses of over 100,000 writes, and the answer lacked the current bound.
Loss by fault, which is the question that the tool exists for, came after the causes. Text, Markdown and HTML each listed their sections, in different orders.

## Options

| Option | Result |
|---|---|
| Bars inside the cells of the fault-by-profile matrix | Not built. Bars in different columns are hard to compare, and twelve profiles fit neither a terminal nor a phone. |
| One bar per profile, grouped by fault, on one scale | Chosen. The terminal's table has the same rows. Twelve faults with two profiles take about 750 px. |
| A logarithmic scale | Not built. It has no zero, which is the value that matters. A loss of one write gets 1% of the width instead. |
| A template per section and format | The earlier design. |
| One list of sections, made of paragraphs and tables | Chosen. Only the chart and the trials' plots have templates of their own. |

## Wrong guess

One list of sections was expected to shorten the module. That commit removed 1,219 production lines and added 1,547, including the chart,
the first sentence, the forecast by failovers and the total downtime.
