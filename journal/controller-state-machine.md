# The controller as a state machine

## Problem

The controller of `1a0fc0f` used threads and sleeps, so its timing could be tested only in real trials of
about 20 s each, and its three central classes had no direct test. It looked at the roles only while it
waited for something, and stopped at the first higher term. Seven inputs gave a false `zero_loss` or hid
a loss. This entry replaces "Only a fault's start and end are decided" in [controller.md](controller.md).

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Form | Blocking code on threads that a simulator hands a token: Java 17 has no virtual threads, and each step would cost a context switch. One enum of states: harness faults, polling and steps are concurrent, so the states multiply | Futures on one injected scheduler |
| Steps in the ledger | Awaiting each decision: a stalled ledger would stretch the fault. No decisions: a successor reported "no fault step was injected" beside real losses | The first injection awaits its decision. Later ones wait at most 100 ms, and a successor reverts every step, recorded or not |
| When an open effect ends | At any promotion since the fault began: an earlier one satisfies a later step. At the new primary's first ack: a held apply stall prevents it. A settle time after the promotion: under a held apply stall the manager could elect again meanwhile | At a promotion after the last step, and no sooner than one settle time after that step |
| A restart as the last step | Requiring a new promotion: `double-failure` would always wait for the deadline | The earlier promotion counts once the cluster has settled on it with the restarted node |
| Dead targets after a takeover | Restarting all: that revives a primary which the fault meant to stay dead | Only those that a remaining step would have restarted |
| A silent worker at the window's marker | Using its last counters: they credit the window with earlier writes | The window is recorded as unobserved |

## What failed

- To bound the threads blocked in an adapter, the monitor first waited up to 10 s for a hung status
  request before it sent another. A unit test showed that a second primary could return unseen in that
  time, and the trial was read as settled. It now asks again after each 1 s timeout.
- A worker ignored a repeated marker name. A successor's second window marker would have been dropped,
  so the ledger's window would have been longer than that of the counters. This was found by reading.
- The first 20,000 simulated trials found a false `zero_loss`. With `fault.at` below 5 s, a successor
  repeated the short window later, so only 2.2 s of the last 5 s were checked. A late window now has the
  full length, and one older than 5.5 s (first 7.5 s) is marked again.
- They also found that a takeover between a power cut's freeze and its kill left the node isolated for ever.
- 100,000 simulated trials found two more. A worker that took the window's marker 2 s late cut its own
  outage out of the window, and the end of a timed apply stall also ended an overlapping one.
- On a saturated network, 22 of 31 attempts were degraded and still got their fault, because the check looked
  only at offered writes and one good second reset it. A campaign now also checks acks, and the window
  itself. A single trial does not: nothing would run it again, and its fault can still find a loss.

## Results

One run of each input, on a shared 32-core machine. `FaultTimingTest` has shorter forms of all seven.

| Input | Verdict | Lost |
|---|---|--:|
| No write reaches the primary for 8 s before the fault | `inconclusive` | 0 |
| The second primary is isolated by the last step | `loss` | 7,565 |
| The isolated Redis primary restarts before Sentinel reacts | `loss` | 14,691 |
| MySQL's appliers are stalled and nothing heals them | `loss` | 3,165 |
| MariaDB fails back | `loss`, with `unread_primary` | 74 |
| One stale PostgreSQL node survives | `loss` | 5,611 |
| `double-failure` with a 10 s detection timeout | `loss` | 1,299 |

The failback's count covers only the last primary. The loss of its first failover needs a read of each primary.
