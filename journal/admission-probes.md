# Admission probes, and one rule for the load

## Problem

`zero_loss` needs load on the primary at the fault, and the controller inferred it from acks. A missing ack means either that no write arrived or
that its commit waits. Nine classes told the two apart with exceptions for each step type, a query for waiting commits, heartbeats and the stated
`failover.detection_timeout`. They stored only their conclusion, so `analyze` could not correct it. Each fix narrowed one case and opened another.
Version 0.3.0 had four known false `zero_loss` verdicts and three needlessly inconclusive ones from this code; the files
[bugs/idle-primary-at-planned-step.md](bugs/idle-primary-at-planned-step.md) and [bugs/overstated-detection-timeout.md](bugs/overstated-detection-timeout.md) have the history.

## Options

A prototype ran each candidate on PostgreSQL, MySQL and Redis while no ack arrived.

| Candidate | Result |
|---|---|
| Ask the primary whether a commit waits (0.3.0) | A commit goes on waiting after its client's route has stalled |
| Unacknowledged TCP bytes | 0 in every case, with and without a stalled proxy |
| A real row that is rolled back | Waits for MySQL's fsync, so a disk stall looks like a stalled route |
| A write of zero rows, from the workers | Admitted 20 of 20 times while commits waited for a replica or for an fsync (except Redis's), silent behind a stalled proxy or a lock, refused by a read-only server. 100 probes moved no log position |

The last one was chosen. [The manual](../docs/load-evidence.md) has the rule.

## Decisions within it

- **The probe's connection is opened with the load's.** At the fault, waiting commits may have used up the server's connections, and a router may lead elsewhere.
  A silent probe keeps its connection until the load has a newer one, because MySQL counts abandoned handshakes against the host.
- **Workers sample, and the controller fetches.** The controller's own polls have gaps when it is stopped or replaced, and are 2 s apart with 1,000 workers.
- **Samples are merged intervals.** One line of counters per 100 ms would be about 200 lines per worker and round, and all of an attempt's decisions share 8 MiB.
  Merged, they took 210 to 270 compressed bytes per worker and round in six of seven Redis trials, and 670 in the seventh. That lowers the most rounds of a trial with 1,000 workers from 143 to 22,
  and of one with 30 from 520 to 437. Up to 21 workers, the limit of that eight-step fault is unchanged.
- **`disconnected` is a reply of its own.** Patroni stops a primary to demote it. That differs from an unrelated hang only in that connections are refused.
- **A hook's exit dates nothing.** A hook that cuts off the clients and exits, and one whose background job partitions the replicas later, give equal observations. 0.3.0
  separated them with heartbeats on two of the databases, and otherwise trusted the exit. A real row from the controller would separate them everywhere, but every real row must be reserved in the ledger,
  and it could become an errant transaction. The hook now says when its fault is in effect. That matters only if the controller still reaches the primary.
- **Redis's `FAILOVER` is observed** in `master_failover_state`. Excusing all silence during a hook would have hidden an unrelated stall.

## Wrong guesses

- *Every refusal shows load.* The oracle's `idle_before_operator_partition` blocks the load with `min-replicas-to-write 9`, which by reading would have been `zero_loss`. `NOREPLICAS` now
  counts only if a replica is not good, and `MISCONF` never.
- *Every admitted probe with outstanding writes shows load.* An async primary whose disk hangs admits probes while its replicas catch up. There it counts only during lossmeter's own delays.
- *Some write is always outstanding while commits wait.* All clients time out together. Under Patroni on a contended machine, they needed 709 to 850 ms to reconnect in three of four
  partitions, while probes were admitted. Up to 1.5 s of that is now explained, although it is still no evidence.
- *Only Redis is silent during a disk stall.* The built-in database is too, once the manager fences it, because the fence waits for the disk.

## The new rule beside the old one

Both rules judged the same recordings of random simulated trials, in which the controller ran the old watches and collected the samples.

| Seeds | Rounds | Same verdict | `zero_loss` to inconclusive | Inconclusive to `zero_loss` |
|---|--:|--:|--:|--:|
| 0 to 1,499, first version | 3,368 | 3,334 | 34 | 0 |
| 1,500 to 5,499, after two fixes | 9,005 | 9,003 | 2 | 0 |

| Differences | Cause |
|---|---|
| 21 of the 34, all `under_load` | In the two that were traced, the restart of dead nodes had moved the end of the effects past the last sample. The rule now ends with the samples |
| 13 of the 34, in six trials | The fence during a disk stall, as above |
| Seed 4,087, both rounds | The step `fault` came 516 ms after a promotion, before any client had found the new primary. The old watch sampled every 250 ms and missed it. The new verdict is right |

The simulation has no hooks, routers or real servers, and the oracle did not run both rules. The scripted tests cover those cases, and differ as follows.

| Scenario | 0.3.0 | Now |
|---|---|---|
| A silent primary during a hook on it, a `disk-delay`, or a disk stall of any server but Redis | Excused | Idle, unless probes are admitted |
| 3 s of silence under a client delay or periodic pause of 500 ms | Excused by ten times the delay | Idle; the allowance is four times |
| A silent primary under Sentinel whose commits had waited | Excused as a demotion | Idle |
| A router's clients are silent, not refused, during an election | Excused | Idle |
| A hook's partition that only the detection timeout, the hook's exit, a heartbeat or log positions dated | Conclusive | Idle, unless commits wait, the controller loses the primary, or the hook prints `applied` |
| Commits wait, but a replica confirms one meanwhile; or they wait beyond `load.timeout` with cancelling clients | Idle | Load, if probes are admitted, because the writes then arrive |

## Rounds on real processes

These varied preset rounds ran on four cores of a machine whose load average was 60 to 140, on builds from during the change. They are too few to show a share of 99%.

| Servers | Conclusive | Reasons of the others |
|---|--:|---|
| Built-in, semi-sync, 11 faults | 54 of 55 | A machine responded 1.2 s late to a step |
| MySQL, semi-sync, 6 faults | 20 of 21 | The harness delayed a step |
| Redis under Sentinel, 7 faults | 20 of 21 | The harness delayed a step |
| PostgreSQL under Patroni, 2 partitions | 4 of 4, all with a loss | Three had `insufficient_acks` as well, and none when their samples were judged again with the allowance for reconnects |

## What a waiting commit waits for

The first rule counted every admitted probe with outstanding writes on a synchronous trial. A scripted trial showed two false `zero_loss`
verdicts: commits that hang past the fallback timeout, and commits that wait past cancels which the network dropped.

| Option | Result |
|---|---|
| Limit each wait to `replication.fallback_timeout` | It misses a hang under `never`, during which a lagging replica catches up, and a fallback that no setting announces |
| Have the controller ask the primary, as 0.3.0 did | Its polls have gaps, and take another route than the load |
| Have the probe ask the node | Chosen. It costs a SQL probe one more round trip. The checker no longer guesses from the settings whether a trial is synchronous |

A dropped cancel is invisible to its sender, because PostgreSQL's protocol has no reply to one. Its effect is visible: the commit still waits after
`load.timeout`. The wait therefore counts only until then, on servers that acknowledge a cancelled commit.

One scripted round was thought to be needlessly inconclusive: an async primary that acknowledges nothing from 100 ms before a partition until its router
disconnects, 500 ms after it. Each ack in that time would have been a lost write, so the verdict is right. The test now has both that case and one with a shorter gap.

An ack of an unidentified node after an exit is judged by its time again, as in 0.3.0. Judging it by the markers alone was rejected: a pooler can hold a statement from before the
exit, and a withheld reply to the identity query would make an ordinary successor's ack suspect.

## Where the samples are stored

Inside the ledger's decisions, samples cut the most rounds of a trial with 1,000 workers from 143 to 22. Raising the 8 MiB limit would change the ledger's protocol, which sends all
decisions in one message. Moving only values above some size would leave the limit at 437 rounds for 30 workers, and add a path that few trials take. So each round's report goes to the
controller's stream, like its rows, and the decision names the entries. That costs one more ledger round trip twice per round, and the limits are those of 0.3.0 again.

## A hook after a step on the primary

A promotion during a hook counted as its `change` if it came sooner after the earlier step than `failover.detection_timeout`. An overstated timeout credited the tool's own failover to a hook
that did nothing. No observation separates the two, so such a hook now needs `expect: promotion`, as the manual always said.

## Real rounds with the replica wait

Three trials at a time shared four cores and a disk with other work (load average 150). Of 17 rounds that were injected, 13 were conclusive: MySQL 4 of 4, Patroni under strict
synchronous mode 3 of 5, and Sentinel 6 of 8. Each of the other four had a step that the harness delayed by over 500 ms. Three more MySQL trials injected nothing, because the server
acknowledged under 60% of 100 writes/s. Eight trials at a time on six cores left about half of the rounds inconclusive in the same way. The probes reported the replica wait throughout
the partitions that were inspected on MySQL and PostgreSQL. A share of 99% needs idle cores, and is still not shown.
