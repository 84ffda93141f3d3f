# Commands expire, and a stall is recorded instead of inferred

## Problem

A command that had timed out still ran when its paused receiver resumed.

- An agent was stopped for 12 s just before a power cut. The controller gave up after 5 s and went on. The cut then ran during the settle time, so the
  round was `not_settled` with bounds of 0 to 0. That is an unresolved round, which rules out a `yes` for good, although only lossmeter had failed.
- In a random simulation, a `switchover` that had timed out promoted a node 14 s after its round's read.
- A stopped worker delayed each later step by the marker timeout of 2 s, which changed the fault.

## Options

| Option | Result |
|---|---|
| A deadline on the wall clock | Rejected without a trial: the machines' clocks differ, and a step of the clock would expire or revive commands |
| A lifetime that counts from the receipt | Rejected: a paused receiver reads the request only when it resumes |
| Closing the connection at the timeout | Rejected: the request is already in the receiver's socket buffer |
| A cancel message | Rejected: it arrives behind the command |
| **A deadline on the receiver's monotonic clock** | Chosen |

Every RPC response carries the server's monotonic time. The client keeps the recent reading with the least delay, which gives a lower bound of the server's
clock, so a command expires early rather than late. Only the first command on a connection that was idle for a minute needs an extra round trip.

## What a stall explains

A step's failure has a type. If a command is unanswered after a third of its timeout, the controller asks that agent for its uptime. No reply within
another third is `agent_stalled`, and otherwise the failure is `timed_out`. Ordinary commands return long before, and cause no extra message.

`StallRules` adds the reason `harness_stalled` to a round that is `not_settled` or `unread_primary`, if a stalled step, an agent's own record of a pause or a
gap in the controller's polls overlaps it. It never makes a conclusive round inconclusive.

| The round | Class |
|---|---|
| Every primary read, bounds 0 to 0 | Excluded |
| Otherwise | Uncovered |
| With an anomaly, or a step that timed out while its agent responded | Unresolved |

A pause also ends the rounds. A replica's machine that paused for 17 s during a restore left a clean round `restore_failed`, and a manager's machine that paused for
24 s left it `round_read_failed`. Both were unresolved in the simulation, whose agents did not yet record their pauses. These operations are retried, so an agent's pause explains
one only if it covers half of its time. The round is then excluded after a failed restore with bounds of 0 to 0, and otherwise uncovered. A round with both kinds of reason needs
a stall for each. Still open is a pause that outlasts the last round's final read: the agent has recorded nothing yet, and the attempt is an unresolved `no_primary`.

**A wrong guess.** At first a stalled step also excused an attempt that ended without a primary, as a step with an error does. One of 3,000 random trials
(seed 9102728) failed the invariant that an excuse needs a cause: the step that never ran was a kill of the failover manager, and later steps had killed two nodes.
Only a stalled `promote` step now excuses a missing primary.

**A second one.** Ending a power cut's silence first had the ordinary expiry of 5 s, and the restart behind it one of 2 minutes. A stall between the two
lengths would have restarted a node whose links stay silent. Both now expire together.

## Silent workers

Before the first injection, the controller waits up to 2 s for each marker. Afterwards it waits for a worker only until that worker has left any request
unanswered for 400 ms, so one pause delays the steps once, and by less than the 500 ms at which a step counts as late. The worker loses its own markers.

## Measured

The stall of 12 s above, on four loopback agents, one run each:

| | 0.3.0 | With expiry |
|---|---|---|
| The power cut | Ran when the agent resumed | Never ran |
| Reasons of the round | `fault_missed`, `unplanned_database_fault`, `not_settled` | `fault_missed`, `unplanned_database_fault` |
| Unresolved rounds | 1 | 0 |

The simulation's invariant that a failed machine costs a safe profile only a rerun used to exempt paused agents and machines. It now holds for them too.

## Limits

Real servers, Patroni and Sentinel cannot drop a late request. Role changes carry a term, which refuses stale ones, but a `switchover` that a paused
Patroni or Sentinel reads late still runs. The promotion is then an unplanned event.
