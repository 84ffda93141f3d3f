# CPU and latency against 0.4.0

## Problem

The targets were 0.85 times the CPU per write of 0.4.0 (`7df02d76`), with no higher median write latency, and the ack-to-commit p99 of 0.3.0 (`9ec20dd8`). **Both are missed.** Under `kill-9`, the CPU is 0.87 to 0.94 times as measured, and
0.97 to 0.98 times after a correction for the machine's speed. The p99 fell from 1.4 to 1.7 times that of 0.3.0 to 1.1 to 1.2 times.

## Method

`7df02d76` and `862f7bd8` alternated on an otherwise idle 32-vCPU AMD EPYC machine, three times each. A run had ten trials of `benchmarks/night_load.py` at once, on two cores each, for 486 s at 60,000 writes/s.
Seven were of the run's build, two of 0.3.0, and one of the first working version. The seeds were 7301 to 7303, and 7401 to 7403 for the second `kill-9` trial. The cores changed with the seed, and
both builds had the same ones. Class data archives existed before the first run. The TCP floor ran for 5 s before and after each trial, on its cores.

No change was tuned on the loads of `crash-restart`, `one-way-partition`, `double-failure` and `replica-lag`.

## Result

Each cell has the three runs in order. All 327 rounds of each build were `zero_loss`, every count matched the workers' own, and no client of either build waited for the ledger.

The machine was faster in each run of the new build: its CPUs waited 464, 16 and 129 s for the host, against 509, 143 and 937 s. The unchanged 0.3.0 used 0.96, 0.95 and 0.90 times as much CPU in those runs, and
the corrected ratio is divided by that. The correction may be too large, because the total of `e9c19b6` hardly moved. The two builds should have run at the same time.

| Load | CPU now (µs per write) | 0.4.0 | Ratio | Corrected ratio | Floor now (µs) | Now, to the floor |
|---|---|---|---|---|---|---|
| `kill-9` | 22.8, 21.6, 20.5 | 24.1, 23.3, 23.7 | 0.94, 0.93, 0.87 | 0.98, 0.97, 0.97 | 12.2, 11.7, 10.6 | 1.9, 1.8, 1.9 |
| `kill-9`, second trial | 22.4, 21.6, 19.9 | 24.0, 23.4, 22.7 | 0.94, 0.92, 0.88 | 0.97, 0.97, 0.98 | 12.3, 11.1, 10.3 | 1.8, 2.0, 1.9 |
| `crash-restart`, 371 clients, skew 1.4 | 16.3, 15.4, 14.8 | 18.1, 17.1, 17.9 | 0.90, 0.90, 0.83 | 0.94, 0.94, 0.92 | 6.4, 5.8, 5.4 | 2.5, 2.7, 2.7 |
| `double-failure`, 389 clients, skew 1.05 | 20.8, 21.5, 19.5 | 23.8, 24.6, 24.0 | 0.87, 0.88, 0.81 | 0.91, 0.92, 0.91 | 9.9, 9.2, 8.9 | 2.1, 2.3, 2.2 |
| `one-way-partition`, 431 clients, skew 0.65 | 21.9, 20.5, 19.4 | 22.8, 21.7, 21.6 | 0.96, 0.94, 0.90 | 1.00, 0.99, 1.00 | 13.8, 12.2, 12.1 | 1.6, 1.7, 1.6 |
| `replica-lag`, 417 clients, skew 0.35 | 24.0, 23.5, 22.1 | 25.5, 25.3, 25.1 | 0.94, 0.93, 0.88 | 0.98, 0.97, 0.98 | 15.1, 14.2, 13.1 | 1.6, 1.6, 1.7 |
| One `power-cut` at the end, skew 0.9 | 18.4, 17.1, 16.4 | 19.0, 18.3, 18.4 | 0.97, 0.94, 0.89 | 1.01, 0.98, 0.99 | 11.3, 10.0, 9.3 | 1.6, 1.7, 1.7 |

| Load | Ack to commit now, p99 (ms) | 0.4.0 | Median write latency now (ms) | 0.4.0 | PSS now (MB) | 0.4.0 |
|---|---|---|---|---|---|---|
| `kill-9` | 29.3, 26.6, 27.1 | 45.8, 40.2, 48.9 | 24.7, 22.0, 21.6 | 26.2, 23.8, 26.6 | 798, 785, 800 | 780, 773, 783 |
| `kill-9`, second trial | 27.5, 25.9, 25.7 | 44.3, 41.0, 49.9 | 24.2, 22.3, 21.9 | 25.9, 23.9, 27.1 | 800, 806, 809 | 797, 787, 791 |
| `crash-restart`, 371 clients, skew 1.4 | 19.8, 15.9, 17.5 | 24.7, 19.3, 28.8 | 20.7, 18.4, 18.4 | 21.9, 20.1, 22.5 | 810, 815, 811 | 809, 795, 793 |
| `double-failure`, 389 clients, skew 1.05 | 27.6, 24.7, 23.7 | 43.5, 40.7, 44.3 | 22.8, 20.7, 20.2 | 25.2, 23.0, 25.5 | 824, 815, 827 | 817, 801, 802 |
| `one-way-partition`, 431 clients, skew 0.65 | 34.0, 29.2, 31.5 | 58.1, 56.3, 59.4 | 26.5, 22.9, 22.8 | 27.6, 24.8, 28.2 | 857, 824, 834 | 837, 805, 819 |
| `replica-lag`, 417 clients, skew 0.35 | 32.8, 27.9, 27.4 | 58.1, 50.9, 57.3 | 27.3, 24.6, 23.9 | 29.3, 26.9, 30.3 | 803, 793, 807 | 786, 786, 774 |
| One `power-cut` at the end, skew 0.9 | 24.7, 20.2, 23.6 | 34.0, 37.4, 38.7 | 21.1, 19.2, 19.1 | 21.6, 20.1, 22.8 | 706, 713, 695 | 669, 663, 661 |

The older builds ran beside both, so their differences show how much the machine varied between the runs.

| Build | CPU beside this build (µs per write) | Beside 0.4.0 | Ack to commit beside this build, p99 (ms) | Beside 0.4.0 |
|---|---|---|---|---|
| 0.3.0 under `kill-9` | 25.1, 24.0, 22.6 | 26.2, 24.9, 25.4 | 25.7, 22.4, 23.3 | 27.6, 26.2, 34.8 |
| The same, second trial | 24.8, 24.1, 22.2 | 25.8, 25.4, 24.5 | 24.8, 21.4, 23.7 | 26.6, 26.6, 34.6 |
| `e9c19b6` under one `power-cut` | 29.4, 30.6, 28.8 | 29.9, 30.4, 29.0 | 26.8, 22.7, 24.1 | 29.2, 26.0, 34.3 |

The first working version, `e9c19b6`, has no rounds. With one fault, the new build uses 0.62, 0.56 and 0.57 times its CPU in the same run.

The gain is in the [database nodes](node-restarts.md), and is largest where they restart most. Relative to 0.3.0 in the same run, the nodes' CPU under `kill-9` is 0.91 to 0.92 times that of 0.4.0, and the worker's is 1.02 times.
Median write latency is lower than on 0.4.0 in every pair, but that too may be the machine: under `kill-9`, it is 0.91 to 0.94 times that of 0.3.0, where 0.4.0 has 0.90 to 0.93.

[An earlier comparison](ack-to-commit.md) on a busy machine had found the p99 level with 0.3.0. Here it is higher in all six pairs, by 2 to 5 ms.

A Valkey trial of 30 rounds was stopped in its second, because the machine had a load average of 150 and the trial could not have ended in the available time.

## What stands in the way

| Role under `kill-9`, mean of six trials (µs per write) | Now | 0.4.0 | Estimated roofline |
|---|---|---|---|
| Workers | 8.87 | 9.19 | 7 |
| Database nodes | 8.41 | 9.89 | 5 |
| Ledger | 1.35 | 1.44 | 0.7 |
| Agent | 1.38 | 1.46 | 0.5 |
| Controller | 0.87 | 0.92 | 0.3, with the next row |
| Manager and command | 0.59 | 0.64 |  |

| Target | Result | Roofline or obstacle | Entry |
|---|---|---|---|
| CPU per write: 0.85 times | 0.87 to 0.94 under `kill-9`; corrected, 0.97 to 0.98 | The clients' TCP traffic takes 10 to 12 µs, and the load's conditions fix it. No change lowered the worker's CPU. A node's restart still costs about 2.8 s, mostly in the compiler and the interpreter. The controller's profile is flat | [Worker](worker-cpu.md), [nodes](node-restarts.md), [controller](round-cost.md) |
| Ack to commit at p99: that of 0.3.0, with a goal of 15 ms | 26 to 29 ms, against 21 to 26 | The faster half of the entries takes 5.5 ms. Over half of the tail is threads that wait for one of two cores, or the worker's backlog | [The tail](ack-to-commit.md) |
| Cores per trial: 1.4, with a goal of 1.1 | 1.39, with 98.7% of the rounds conclusive instead of 99.5% | Four trials on four cores may use 0.85 cores each, and used 1.16. The inconclusive rounds were first or second ones | [Density](density.md) |
| All trials loading: 3 minutes, with a goal of 1.5 | 168 s, for 23 of 24 trials | A worker compiles for 16 to 20 s of its first 90. An earlier third trial costs first rounds | [Density](density.md) |
| The night: 600 core-hours | Not measured | It needs a whole night on this build | [The end of a campaign](campaign-tail.md) |
| MySQL: 140 rounds per core-hour | 111 to 113 | Two trials on two cores give at most 131 to 144. A third needs 0.57 cores per trial, and they use 0.8 | [Real servers](real-server-rounds.md) |
| Valkey: round 30 at most twice as long as round 5 | Not measured | The restore is the server's own work, and linear in the rows: 27 s at 26 million | [Real servers](real-server-rounds.md) |
