# CPU and memory against 0.3.0

## Problem

The target was 0.85 times the CPU per write of 0.3.0 (`9ec20dd8`) and 0.9 GB per trial, with no worse latency. Format 8 had first raised the CPU to 1.07
times. **The CPU target is missed: the result is 0.92 to 0.93 times, and 1.0 under `split-brain`. The p99 from ack to commit is worse.** The memory target is met
after eight minutes, except under `split-brain`, and was not measured at full size.

## Changes

| Change | Its own gain |
|---|---|
| [One worker](single-worker.md) | About 5% of the CPU, and 70 MB |
| [Less inlining in the agent, and smaller heaps](jit-settings.md) | 11 s per trial, and 50 MB |
| [Shared ledger JVMs](ledger-hosts.md) | None for one trial; 700 MB for seven |
| The controller keeps its timeline of primaries | At most 3.4 ms per second in a profile; not timed by itself |
| [Smaller memtables](state-store.md) | 115 MB, and no CPU that showed |

## Result

Sixteen trials ran at once on two cores each, for 486 s, three times, and the builds changed cores each time. The first of each three runs was slower for every build.

| Load | `1516038d` (µs per write) | 0.3.0 | Ratio within a run | To the TCP floor |
|---|---|---|---|--:|
| `kill-9` | 22.1, 20.0, 20.1 | 23.8, 21.7, 21.5 | 0.93, 0.92, 0.93 | 2.0 |
| `full-partition`, skew 1.1 | 17.0, 15.2, 15.6 | 18.6, 16.6, 16.9 | 0.91, 0.92, 0.92 | 2.0 |
| `power-cut`, skew 0.5 | 19.9, 18.2, 18.3 | 21.6, 19.5, 19.5 | 0.92, 0.93, 0.94 | 1.6 |
| `split-brain`, skew 0.95, two workers | 20.1, 18.0, 18.3 | 20.2, 18.1, 18.3 | 1.00, 0.99, 1.00 | 2.0 |
| One fault, skew 0.9 | 17.2, 15.9, 15.7 | 18.2, 16.7, 16.5 | 0.95 each | 1.8 |

The first working version, `e9c19b6`, has no rounds. It used 30.2, 29.5 and 29.9 µs on the last load, so the ratio is 0.53 to 0.57. Its median write latency was 8 ms, with a shorter group commit.

| Role under `kill-9` | Now | 0.3.0 | Estimated roofline | PSS now; on 0.3.0 (MB) |
|---|--:|--:|--:|---|
| Workers | 8.08 | 9.28 | 7 | 82; 145 |
| Database nodes | 8.49 | 8.51 | 5 | 237; 361 |
| Ledger | 1.13 | 1.35 | 0.7 | 129; 139 |
| Agent | 1.21 | 1.33 | 0.5 | 109; 107 |
| Controller, manager, command | 1.26 | 1.25 | 0.3 | 212; 211 |

| Ack to commit, p99 (ms) | Now | 0.3.0 |
|---|---|---|
| `kill-9` rounds | 36, 28, 28 | 24, 19, 20 |
| `power-cut` rounds | 44, 35, 37 | 26, 21, 22 |
| `split-brain` rounds | 25, 21, 21 | 22, 20, 20 |
| One fault; a healthy ledger | 30, 23, 25 | 20, 20, 17 |
| A silent ledger node | 32, 23, 23 | 20, 19, 20 |
| A killed ledger node | 32, 24, 24 | 22, 20, 20 |

The single worker is the likely cause, because `split-brain` hardly changed: one thread now reads a whole burst of acks and reconnects all clients. A direct comparison with two
workers failed. It ran only on the last two cores, where it took 25.5 to 28.0 µs; in an earlier series, 0.3.0 had been slower on those cores too. The p99.9 is
also worse in most runs. Write latency is lower at p50 in every run, and in most runs at p99 and p99.9.

## What stands in the way

These figures are from a five-minute `kill-9` trial of `e77c9385`, which used 360 CPU seconds.

- The kernel's work for workers and nodes was 145 s, nearly all of it the clients' TCP traffic, which the load fixes. A tenth of the primary's event loop is the bare ACK
  that `recv` sends when it empties a socket. `MSG_PEEK` would avoid it for an estimated 2%, but Netty cannot pass that flag.
- The nodes' Java code took 56 s and their compiler 11, because they restart too often for [optimized code to repay its cost](jit-settings.md). This is the largest gap. It needs code
  that is compiled ahead of time.
- The remaining roles are flat. Slower role polls between faults would save an estimated 0.7%, and were not built, because they change the timing of the evidence. The command parses
  each history segment five times, which is 70% of its check and about 1% of a trial. That was [fixed](round-cost.md) before the release.
