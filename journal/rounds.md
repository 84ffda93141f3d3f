# Rounds in the controller

## Problem

One failover per trial bounds each fault's chance of loss at 11.3% per night. A failback also hid the first failover's
loss: 21 and 2 writes were reported where 365 were lost. Both need a read while the load runs.

## The cut

The order is cursor, checkpoint, rows. The simulation's mutation `TAKE_CURSOR_LATE` reverses the first two, and seed 2
then reports a write as lost that no primary lacked.

- **A worker that misses the checkpoint.** A partial cut would need a cursor per client. Instead a read counts only if
  every worker confirms. If that keeps failing, no node is restored and the final read serves the round.
- **A repeated read** could replace its marker, as the load window does. A late request of a dead controller would then
  move the marker past a recorded read, which gives a false loss. So each try has a new name, and a worker refuses a name twice.
- **The last round** has no read of its own, so a trial with one round keeps its path.
- **The cursor** stays in memory, since it can have 4 MiB. A successor pays one complete read.

## Where the rows go

Decisions are limited to 8 MiB in total, and the size of a scan is unbounded. A stream per read would lengthen every
heartbeat, which lists all streams. So each controller has one stream, and a decision names a range of its entries.

The controller follows the workers' streams only to leave each round's findings with the agents. The recording replays them
again, against the seal's digests. The published loss first omitted dead workers; see [recording-size.md](recording-size.md).

The controller's role history starts again at each restore, so a poll costs the same in round 120 as in round 1.

## Nodes that return before the read

Holding the next step or the heal until a read has finished would be exact, but it changes the fault: a second fault would
miss the catch-up, and a paused primary would wake after its clients had closed their sockets. So an elected primary is read
in the background, and a short-lived one stays unread. The node must acknowledge a write after the read, because it might
have a successor that only the controller cannot reach.

Two failures in the simulation were errors of its own model. Its read did not wait for the backlog (seeds 575 and 1219),
and its truth had no primary to compare with once a resumed one was fenced after the trial (seed 5977).

## Cost

`benchmarks/round_cost.py`, 7 rounds in 11.34 million writes, one run each, at load averages of 70 to 240 on 32 vCPUs. The
baselines used 353 (first two rows) and 300 core-seconds, so the two halves are only roughly comparable.

| Fault | The nodes' JIT mode | Core-seconds per added round | Of these, database nodes |
|---|---|---|---|
| `cluster-power-cut` | eager | 29.1 | 25.3 |
| `kill-9` | eager | 16.4 | 11.8 |
| `kill-9` | default tiers | 8.6 | 5.7 |
| `kill-9` | quick compiler only | 5.4 | 1.6 |

I had budgeted for the reads, but agent and controller add only 1.7 together. The cost was a restarted JVM that compiles
everything again. Nodes of a trial with frequent rounds now use the quick compiler, up to the measured 60,000 writes/s.
The run of `cluster-power-cut` in that mode was stopped before its end to relieve the machine.

A later profile at the night's rate found no single cost. We estimate 2 core-seconds for each restarted JVM, and 2.5 per
round for running without the optimizing compiler. Variants ran side by side on 8-core virtual machines, once each unless
three values are given. Figures are the three nodes' CPU.

| Change | Unit | Before | After | Kept |
|---|---|---|---|---|
| Parse requests from an array instead of Netty's buffer | µs per write | 14.65, 14.53, 14.46 | 14.04, 14.10, 13.99 | yes |
| No reference count checks in Netty | µs per write | 13.51 | 13.15 | no: the parser avoids most, and keeps the check |
| No object recycling in Netty | µs per write | 13.51 | 13.67 | no |
| Larger inlining limits for the quick compiler | µs per write | 13.07 | 13.77 | no |
| `-XX:C1InlineStackLimit=20` | core-seconds in 3 rounds | 56.6 | 57.1 | no |
| Optimizing compiler with little inlining, `kill-9` | the same | 54.3 | 56.9 | no |
| The same, `cluster-power-cut` | the same | 67.1 | 79.0 | no |
| Compile thresholds times 5, at 2,000 writes/s | core-seconds in 4 rounds | 30.2 | 29.5 | no: within the noise |

`Words` had 15% of the user samples, and we blamed `VarHandle` under the quick compiler. An access takes 2.5 ns, and 4.9
through `Unsafe`, so those samples are probably the flush's cache misses.

The [denser log](disk-use.md) used up the parser's gain, so a round costs what it did. Trials of 40 rounds on separate
machines, scaled by their workers' CPU, had suggested 7 to 15 core-seconds. [Twelve rounds on one machine](#cost-by-fault)
gave 2.6 to 9.9, partly because their baseline is still warming up.

## External steps

The load window ended at the prompt. The real instant is unknown, and acks stop both at a fault and on an idle primary.
Ending the window at the confirmation would fail every operator who confirms after the fault. So the controller samples the
counters every 100 ms, each before a probe of all nodes, and ends the window at the last sample before a target changed.
A partition changes no target; its instant is taken as one detection timeout before the election. Idle time can therefore
still go unseen if `failover.detection_timeout` overstates the tool's real one, by up to the difference.

## How many rounds fit

`fault.count` accepted 10,000, but the rounds end at 7 MiB of decisions, hours into such a trial. `ledger dump` after one
three-node `kill-9` trial showed about 12.4 KB for a round of 7 steps and 11.1 KB for one of 6. A step is stored up to four
times: at its start, at its end, with the fault and with the result. One fixed limit would be too low for plain rounds or too high for
long step lists, so the settings estimate 1.2 KB per step and 1.5 KB per node. Only three nodes and two workers were measured, and a
link step also grows with its peers, so the controller keeps its own check.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Cost by fault

A round adds 2.6 to 9.9 core-seconds at 400 clients and 60,000 writes/s on the built-in database. A trial with a round
every 27 s takes 1.05 to 1.20 times the CPU of a trial with one, and its median write latency is 2 to 4 ms higher.

| Fault | Core-seconds per round | Fault | Core-seconds per round |
|---|--:|---|--:|
| `full-partition` | 2.6 | `crash-restart` | 8.0 |
| `power-cut` | 3.3 | `cluster-power-cut` | 8.4 |
| `pause` | 4.5 | `apply-lag` | 9.4 |
| `split-brain` | 5.7 | `double-failure` | 9.4 |
| `one-way-partition` | 6.3 | `replica-lag` | 9.7 |
| `disk-stall` | 7.4 | `kill-9` | 9.9 |

Each figure is one run of 12 rounds, all conclusive. Two faults ran beside a trial with one round on an 8-vCPU AMD EPYC
virtual machine:

```sh
python3 benchmarks/round_cost.py ./lossmeter out/round-cost 12 kill-9 power-cut
```

`benchmarks/night_load.py`, with and without `--rounds 1`, has since replaced that script.
The trial with one round spreads its JIT warm-up over only 324 s here. In a full-size trial a round therefore adds up to about
3 core-seconds more, by estimate, and the right-hand column probably misses the target of 10.

With `load.writes`, a trial makes up for the writes that each outage skips. A night's trial takes from 56 minutes
(partitions) to about 73 (`double-failure`, extrapolated from 40 rounds). `--dry-run` includes an estimate of this.

With the default timeouts, a round of the twelve presets takes 13.9 s (`crash-restart`) to 22.6 s (`double-failure`) on
average, so 120 fit into a trial of the night. These figures come from the simulation, in which 1,437
of 1,440 rounds were conclusive. They predate the two variants of commit `e9c4b8d`.

```sh
mvn -pl :lossmeter-simulation -am test -Dtest=NightSimulationTest -Dsurefire.failIfNoSpecifiedTests=false -Dnight.seeds=6
```
