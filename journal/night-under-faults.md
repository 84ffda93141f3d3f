# The full night under machine faults

## Question, written before the run

No night has reached "yes" at 1%. [The last try](wide-night.md) had the night's width at a sixth of its length, and one partition ruled its "yes" out. With all 300 trials of 200 million writes at once, and nine
faults of machines: is the campaign sealed, does every planned round count once, are 99.5% of them conclusive, and is the answer "yes"? How long does it take, and how many core-hours?

A 32-core machine holds the disk of twelve such trials, and cannot lose a machine or its power. The smallest cluster that answers this runs all trials at once. Its machines' disks hold two trials each.

## Method

`examples/night.yaml`, unedited, ran once from the distribution archive of `779ac274`, with the default admission and one agent per machine. The clocks were 5 to 49 ms off. The machines were virtual, and their
traffic passed through tunnels on their own cores. A rehearsal of six short trials on one machine tested the scripts, and `--dry-run` predicted 312 trials at once and 77.6 minutes.

| Machines | Cores each | Disk for data | What they ran |
|--:|--:|--:|---|
| 156 | 3 | 24 GB | Two trials each, or one on 13 of them, and up to nine ledger nodes |
| 10 | 2 | 8 GB | About 29 ledger nodes each, because no full trial fits on that disk |
| 1 | 4 | 8 GB, then 24 GB | The coordinator |

A first request for all 167 machines was not granted. Ten minutes later they were started in three groups.

| Minute | Fault | Effect |
|--:|---|---|
| 5.7 | A trial machine lost its power, and returned after 20 s | Two continuations, within 35 s |
| 7.6 | A ledger machine lost its power, and returned after 2.7 minutes | 29 replacements, one after another, in 135 s. No attempt ended |
| 10.1 | A trial machine was destroyed | Two continuations, within 96 s |
| 12.6 | A ledger machine was destroyed | Its nodes were replaced in 163 s. No attempt ended |
| 16.0 | A trial machine was paused for 40 s | Both controllers moved, and both attempts went on |
| 17.9 | One was cut off for 30 s | The same |
| 19.6 | One could not send for 75 s | One attempt went on, and one was continued |
| 22.2 | One's disk was full for 140 s | Two continuations. One waited three minutes for a machine |
| 26.3 | The coordinator lost its power, and was started again within 30 s | It had adopted all 300 attempts 53 s after the cut, and judged their rounds again in about seven minutes |

**The cuts of the ledger machine and the coordinator dropped unsynced writes. That of the trial machine did not**, because only the 8 GB volumes can drop them. The coordinator's results were copied to a larger disk
before its restart, since they would need about 6 GB.

One fault was not planned. In minute 24.6, a machine's disk stalled for about 5 s, and the built-in manager promoted a replica before a round's fault. That trial was continued too.

## Result: yes at 1%

| What | Result |
|---|---|
| Answer | **`yes`**, with a bound of 0.904% for each fault, and exit code 0. It needed no `--until-answer` |
| Seal | Sealed, with 313 trials in 321 attempts. No round is unresolved or uncovered, and no attempt lost its ledger majority |
| Rounds | Each of the 300 trials has exactly 120 counted rounds. 35,923 of the 36,000 are `zero_loss` (99.79%), and the rest inconclusive. The eight rounds that ended an attempt were repeated |
| Inconclusive rounds | By their first reason: `under_load` 31, `fault_interrupted` 23, `fault_missed` 13 and `insufficient_acks` 10. 32 were among an attempt's first ten, and one attempt on the one-way partition's machine had ten |
| Controls | All twelve lost writes, in 113 of 141 failovers. Two totals are ranges, and two rounds had [writes that reappear](loss-causes.md#writes-that-reappear-in-an-async-control) |
| Calibration | 334 of 334 planted writes were lost, and no other |
| `verify` of a copy, on a two-core machine | 321 recordings match, in 202 s |

No independent record of the clients' traffic was taken. The only ground truth is the calibration.

## Where the time went

| | Minutes | How it is counted |
|---|--:|---|
| **Measured** | **77.2** | From the campaign's start to its report; 1.39 times the limit, and 1.00 times the dry run's estimate |
| **Limit** | **55.6** | 200 million writes at the prescribed 60,000/s |
| Limit with the outages | 71.9 | The median load of `double-failure` |
| CPU roofline | 29.5 | 60 billion writes at 14.5 µs on 492 cores. The trials used a median of 17.5 µs |

The machines were held for 568 core-hours from the campaign's start to its report, and for 603 with their start-up and the `verify`. Drained ones were released in minutes 61 and 66: 25, and then 73.
The other 66 were kept to the end, although about half of them were idle from minute 70.

| Phase, in minutes from the start | Half of the machines | 90% | The last | Tail |
|---|--:|--:|--:|--:|
| Set-up, including continuations | 1.4 | 4.0 | 25.0 | 21.0 |
| Load and rounds | 62.8 | 72.0 | 76.5 | 4.5 |
| Final read | 62.9 | 72.2 | 76.7 | 4.5 |
| Collection | 63.1 | 72.3 | 76.9 | 4.6 |

Half of the first attempts were loading after 43 s, 90% after 129 s, and the last after 279 s. The last ones began when the controls ended.

| Single requests, in ms: the median worker (the worst) | p50 | p99 |
|---|--:|--:|
| A write, including those during faults | 24 (61) | 541 (2,114) |
| An ack until the ledger has committed it | 9 (15) | 30 (114) |

| Machines, until 90% had finished | Computing | System calls | Packets | Waiting for the disk | Waiting for the host | Idle |
|---|--:|--:|--:|--:|--:|--:|
| 155 with trials | 22.9% | 23.5% | 10.9% | 1.4% | 2.0% | 39.3% |
| 9 with only ledger nodes | 11.3% | 34.9% | 7.7% | 7.5% | 4.9% | 33.6% |
| Coordinator | 24.5% | 7.5% | 1.9% | 0.5% | 2.7% | 62.8% |

The samples of the 98 released machines end in minute 60. Idle machines waited for the load's next tick or for a failover, or had finished. A trial spent 54% of its load writing between rounds, 23% in fault steps,
15% settling, 5% reading and 3% restoring. A write cost a median of 17.5 µs (13.7 to 23.6): workers 7.6, database nodes 7.5, ledger 1.0, controller 0.8, agent 0.5 and manager 0.2.

**Why the last were last: more work, on slower machines.** All 15 trials of the tail ran `double-failure`, whose outages skip 24% of the schedule. The last seven first attempts used 20 to 23 µs per write. One was the continuation
that had waited after the full disk.

The disks decide the density: the machines were 39% idle, but a third trial does not fit into 24 GB.

## What the night showed

| Fault | Change |
|---|---|
| The coordinator's power cut emptied the logs of collected attempts | [They are synced](bugs/power-cut-empties-collected-logs.md) |
| The ledger machine's cut emptied its unpacked distribution, which delayed its return | `benchmarks/night/install` syncs it |
| The manual did not state the coordinator's disk | It does now |
| The cut emptied 6,446 files in `round-findings`. All but 33, of three ended attempts, were written again | None: lossmeter never reads them |
| After two controllers had moved, 13 load bursts had no effect | [A successor adopts the workers' schedule](bugs/burst-ignored-after-takeover.md) |
