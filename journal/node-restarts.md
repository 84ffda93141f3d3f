# The cost of a built-in node's restart

## Profile

The three nodes used 8.5 µs per write where 5 were thought possible. [Earlier work](node-cost.md) had treated the gap as slow code from the quick compiler. A profile by
process and second showed something else: a third of it is paid once per restart. These are 54 s of `kill-9` at 60,000 writes/s on two cores of a busy machine, with two restarts.

| Part | µs per write |
|---|--:|
| The primary's `send` and `recv` | 2.7 |
| Of that, the bare ACK that `recv` sends | 0.5 |
| Compiled Java on the event loops | 2.4 |
| Flushes; fsyncs, both with their warm-up | 0.9; 0.4 |
| The compiler, about 3,300 methods per process | 1.2 |
| The interpreter and call linking on the event loops | 1.0 |
| The start, up to the first connection | 0.6 |
| Garbage collection | 0.4 |

One restart cost about 4.5 s of CPU. Code that runs once per group commit or status poll needs 4 to 20 s to reach the compiler's threshold of 200 calls, and each method then costs 0.45 ms to compile. So what counts is the
number of distinct methods that a node runs, more than their speed.

## Changes

Sixteen trials ran at once on two cores each of an otherwise idle 32-vCPU machine: 162 s, six rounds of `kill-9` and 60,000 writes/s, by `benchmarks/night_load.py`. Each row adds its change to those above it. The three runs have
different seeds and cores, and the first two waited for the host's CPUs. A figure is the mean of two trials, which differ by at most 0.15, except for one: a trial that ran on the slow last two cores took 7.75.

| Change | Commit | Nodes (µs per write) | Its own gain |
|---|---|---|--:|
| Before | `57ba9a01` | 9.35, 8.56, 8.25 | |
| Replication links skip Netty's pipeline, decoder and pooled buffers | `8ba49ef8` | 8.96, 8.28, 7.87 | 0.35 |
| One request buffer for all connections; **removed** | `f1a4a792` | 8.98, 8.20, 7.86 | 0.02 |
| Less cold code: the status without reflection, no method handles in `equals` or string concatenation, and the log's retention computed once per trial | `d521144e` | 8.67, 7.93, 7.62 | 0.27 |
| An initial heap of 56 MB, and compile thresholds by package: a tenth for the database, ten times for the libraries of the start | `58dab0ce` | 8.40, 7.80, 7.38 | 0.21 |
| The last appended batch is read from memory | `1aad9048` | 8.36, 7.65, 7.59 | About 0.05, inside the noise |

| Load | Before | After | Ratio | Median write latency, before; after (ms) |
|---|---|---|---|---|
| `kill-9`, client skew 0.8 | 9.35, 8.56, 8.25 | 8.36, 7.65, 7.59 | 0.89, 0.89, 0.92 | 27.7, 25.1, 23.2; 26.7, 24.0, 23.4 |
| `pause`, skew 1.1, not tuned on | 7.15, 6.17, 5.94 | 6.43, 5.61, 5.41 | 0.90, 0.91, 0.91 | 25.1, 22.7, 21.8; 24.1, 21.9, 21.0 |
| `power-cut`, skew 0.5, not tuned on | 7.86, 7.26, 7.05 | 6.81, 6.46, 6.35 | 0.87, 0.89, 0.90 | 30.1, 26.9, 25.1; 35.8, 25.1, 24.1 |

The two medians that rose include a trial on the slow cores, where the workers also took 20% more CPU. All 288 rounds were `zero_loss`, and every count matched the workers' own.
**The gain is 0.5 to 1.0 µs, where 2 were the aim.** The larger heap costs the three nodes 20 to 40 MB. No trial of the night's length was measured.

Async lost 62,079, 137,694 and 235,053 writes in two rounds of `replica-lag` before, and 55,685, 136,251 and 234,718 after, with the same seeds on shared cores.
The oracle found no violation in `kill-9`, `power-cut`, `replica-lag` and `split-brain`, safe and async, at 20,000 writes/s with two trials on four busy cores. Every async trial lost writes.
The first rounds of two safe trials were `insufficient_acks`: acks nearly stopped before the fault. The likely cause is the lack of CPU, because the async trial beside one of them had a p99 latency of 2.9 s. Alone on three cores, both were `zero_loss`.

## What did not help

| Design | Result |
|---|---|
| `MSG_PEEK`, with a discard after the reply, against the bare ACK | In a copy of `tcp_floor.c` that replies 2 ms after it reads, the server fell from 5.0 to 4.6 µs, but the pair took 14.5 before and 14.6 after (four runs each). The ACK's work moves to the client |
| Unchecked word access instead of `VarHandle` | 0 to 15% of the codecs' time in a loop, inside its noise |
| A flush that scatters rows in log order, instead of gathering them in key order | About 10% of the flush, relative to the encoder in the same loop, for a third buffer of a memtable's size |
| Replicas that receive the primary's segments | Not built. It would save at most 0.8 µs, but doubles the replication traffic, which changes what a lagging replica loses, and makes three states copies of one |

We expected 0.1 µs from the shared request buffer, because the profile had that much in the first access to each connection's buffer. The trials did not show it.

## What stands in the way

- The primary's `send` and `recv` are the load's TCP traffic, and mostly cache misses on socket state.
- A restart still costs about 2.8 s on the busy machine: 1.2 in the compiler, 0.9 in the interpreter after the start, and 0.7 in the start. An estimated 0.8 s of that is Jackson, which builds readers for the whole plan.
  A node without Jackson needs its own configuration, control lines and events. The rest needs code that is compiled ahead of time.
- Encoding a row once, and decoding, applying and flushing it three times, takes 1.06 µs in a warm loop. The optimizing compiler makes that 0.5 to 0.7, for 1.4 s more per restart.
