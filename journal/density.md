# Density and the start of a campaign

## Problem

A night of short trials on 114 four-core machines (`7df02d76`) ran at most 254 trials at once, and needed five minutes to reach 245. Its dry run had asked for 369 cores to run 302.

## What held the trials back

We had guessed that the measured limit kept a third trial off most machines. But the placement alone, on idle machines and without any measurement, also stops at 258, and the
dry run's line "with up to" says so. The 369 were usable cores, which are 85% of the real ones, and the dry run now says that.

| Rule | Effect | Change |
|---|---|---|
| A ledger node reserved 45 millicores, and a worker 7.5 µs per write | The night had used 24 per node. A trial reserved 1.2 cores, so three and their ledger nodes did not fit into 3.4 | 28 millicores and 6 µs: 1.07 cores per trial. A worker took 0.37 cores at 60,000/s, with its compilation |
| Ledger nodes took the emptiest machine | 75 of 114 machines had too little left for a third trial | They take the capacity that fits no trial (`LedgerPolicy.SHARED`), if that starts more trials |
| A machine with a starting ledger node started no trial, and took five nodes at once | Those limits were made for a JVM per node | A separate limit for ledger nodes, at half the cost of a process |
| The use of the last 60 s, divided by the reservation, scaled the next trial | Compilation counted as slow cores. On slow cores, the second trial began after 90 s | The last 30 s, divided by the reservation plus the expected compilation |
| The same ratio on a machine with only ledger nodes | The agent's own use made it 2, so no full trial fitted on two cores (in a test) | The ratio counts only from the first worker or database node |
| The extrapolation had to stay within 85% | Two trials used 2.2 to 2.9 cores, three 3.5 and four 4.0, because a write costs less on a busier machine | A third of the new trial may exceed it |

Trials at once by the dry run of `examples/night.yaml`, which has 300 full trials and 13 short ones:

| Machines | Usable disk of each | `7df02d76` | Now |
|---|--:|--:|--:|
| 100 with four cores | 33 GB | 236 | 300 |
| 114 with four cores | 33 GB | 270 | 313 |
| 150 with three cores | 23 GB | 274 | 300 |
| 1,000 with two cores, for ten nights | 23 GB | 859 | 1,000 |

Disk binds first on machines with 25 GB, which hold two trials. A trial reserves 9.8 GB and stored 7.8 to 9.0, so three would not fit with an exact estimate either. Memory never binds: a trial
reserves 0.9 GB.

## The first minutes of a trial

In its first 90 s, a worker's compilers took 16 to 20 s, and 27 by 170 s. The agent's took 14 s, each database node's 0.5 to 1.2 s, and the controller's 1.1. A fresh machine also
had no class data archive until its first attempt ended, which in a night is the whole night. It is now dumped after three minutes. We did not measure that gain again; [startup.md](startup.md) has 0.7 s per JVM.

## Options that lost

| Option | Why |
|---|---|
| Dedicated ledger machines, filled completely | By arithmetic, 1.44 cores per trial, and two lost machines could end over 100 attempts |
| Dedicated machines whenever all trials fit | The first version. With a few spare machines, some had 51 ledger nodes and also a trial |
| Four trials on four cores | 3 of 32 rounds were inconclusive, with no idle time |
| Three trials within 30 s | 3 of 24 rounds on slow cores, and the first row below |
| A dry run that simulates every start and end with `Admission` | By estimate, a minute for 1,000 machines. Only the ramp (`StartRamp`) runs the real placement and limits, which took the dry run of 3,000 trials from 10 to 24 s on one busy core |
| Scheduling priorities | See below |

Eight groups of four cores each started three trials within about 30 s, on `57ba9a01`, while a script changed the threads' nice values. Cells count inconclusive rounds.

| Priorities | Host withheld 37% of the time | Host withheld 11% |
|---|--:|--:|
| Unchanged | 4 of 32 | 3 of 48 |
| The optimizing compilers at 8 | 5 of 27 | 0 of 48 |
| Workers and controllers at -7 | 2 of 33 | 0 of 48 |
| Both | 3 of 40 | 0 of 48 |

Thirteen of those 17 were first rounds, so we paced the starts instead. Priorities may help, but these counts do not show it, and raising them needs root.

## Replacements

Of 29 replacements for one ledger machine, 25 had gone to a machine that had lost its power 40 s earlier, because it was the emptiest. A machine now takes four before the fuller ones get theirs,
and one that was unreachable in the last ten minutes waits for two such turns.

## Result

`benchmarks/fleet_density.py`, with trials of ten rounds, one run each:

| Agents with four cores | Trials predicted | Loading at once | After | Duration (estimate) | Conclusive rounds |
|--:|--:|--:|--:|--:|---|
| 1, on a busy machine | 3 | 3 | 122 s | 393 s (386) | 29 of 30 |
| 8, on `660b74c7` | 24 | 23 | 168 s | Interrupted at 475 s (434) | 234 of 237 |

That is 1.39 cores per trial, with 24 of 32 cores busy. The 24th trial waited for another's end, and we did not keep the evidence of why. One cause showed in a test with 40 machines, where only 115 of 120 trials
fitted: the ledger nodes of late trials took the emptiest machine, which was the one that still waited for its last trial. They now take leftover capacity once every machine has a trial. The same test
passed on 8 machines without that change, so it may not explain this run, which was not repeated.

## What stands in the way

- **99.5% of the rounds** was missed in these short trials. All four inconclusive rounds were a first or second one, and one of them ran alone on its machine. At that rate, a trial of 120 rounds
  would keep 99.9%, which is not measured.
- **1.1 cores per trial** needs four trials on four cores, or 0.85 cores each. They used 1.16, with their compilation: worker 0.49, database 0.43, agent 0.09, ledger 0.08 and controller 0.06.
- **90 s until all trials load** needs less compilation. Starting the third trial sooner costs first rounds.
- The dry run cannot know the machines' speed. Where a trial used 1.36 cores, two ran on four cores instead of the predicted three.
