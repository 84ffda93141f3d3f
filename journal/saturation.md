# Failing over a saturated primary

## Problem

`load.rate: auto` leaves a third of headroom and keeps the replicas current, so it never tests a primary at its limit. A higher fixed rate ends
with `insufficient_acks`, or with timeouts that close every connection.

## Options

Only the last one was built.

| Option | Consequence |
|---|---|
| Search for the highest rate, and schedule it | The limit moves with checkpoints and other trials, so the rule of 90% acks fails by chance |
| Schedule twice the measured limit, and require 25% of the acks | Every rule that compares acks with the schedule needs a second threshold. Async replicas never catch up in a restore |
| Count extra writes as scheduled once they are sent | They dilute the share of dropped slots, and the writes in flight alone can exceed 10% of a window |
| Keep the schedule of `auto`, and add a closed loop that no slot counter sees (chosen) | The harness's evidence is that of a fixed rate, and the scheduled slots sample whether the worker was ready |

The window's marker starts the extra writes. A round needs that marker from every worker, so no message can be lost that would leave a conclusive round unsaturated.

Extra acks could hide idle time in the two rules that convert acks to milliseconds. `StepDelivery` therefore takes the window's rate of acks, and
`LoadTimeline` caps each sample at its schedule.

A review found a third such rule. The window's share of 90% acks is a total, so a primary that took four times the schedule for 3 s, and a twentieth of it for the
last 2 s, got `zero_loss`, although its replicas had caught up. The window now counts the backlog that a load without extra writes would have had at its end.
A cap on each sample was rejected there, because a short stall from which the primary recovers would make a round inconclusive.

That left a false `zero_loss`, because the samples covered only the last 2 s of the window, and merged while at least half of the schedule was acknowledged.
After 3 s at the limit and 2 s at 60% of the schedule, they showed 1 missing ack instead of about 800, where a fixed rate gives `insufficient_acks`. Under a
saturating load they now cover the whole window, and a period below the schedule never merges with one that meets it, so the backlog is exact to one period.

No rule compares the acks with the primary's limit, which is unknown. A `zero_loss` therefore proves the scheduled rate, and the report states the rate reached.

A connection's queue of 48 KiB takes longer than `load.timeout` on a slow server. A limit on the oldest write's age would still admit a burst
that takes seconds, so each connection has a window that follows its latency.

## Results

One trial of two varied `kill-9` rounds each, with 80 clients and the default limit of 24,000 writes/s, on four cores of a busy machine.

| Database | Scheduled writes/s | Acks/s before the faults | Rounds |
|---|--:|--:|---|
| PostgreSQL 18, semi-sync | 2,133 | 6,284 and 6,741 | Both `zero_loss` |
| MySQL 9.6, async | 267 | 4,161 and 4,400 | Both lost writes: 48,838 of 63,820 acks |
| Built-in, semi-sync | 6,000 | 23,758 and 23,879 | Both `zero_loss` |
| Redis 8.8, async | 6,000 | 23,962 and 23,968 | Both lost writes: 9,390 of 417,602 acks |

The last two reached `load.max_rate` first, which their reports say. A higher default would reserve memory and disk that no SQL server uses.
