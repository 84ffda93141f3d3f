# The tail from ack to commit

## Problem

With [one worker](single-worker.md), the p99 from an ack to its commit in the ledger was 28 to 36 ms under `kill-9` rounds, against 19 to 24 on 0.3.0. The requirement was 0.3.0's figure, and the goal 15 ms.
**It is now level with 0.3.0 on a busy machine, within the noise of two runs. The goal is missed.**

## Cause

A temporary build logged the time of every tick, batch end, receipt, fsync, vote and commit. Sixteen trials ran at once, twice, on two cores each of an idle 32-vCPU machine: 190 s of `kill-9`, seven rounds.
Such short trials have a longer tail than the night's load, because more of their time is warm-up. The cells are means in ms, for the entries of one trial between its 97th and 99.5th percentile.

| Part | Faster half of the entries | Tail | Tail, worker at nice -10 | Tail, after the change |
|---|--:|--:|--:|--:|
| From the oldest ack to the end of its batch | 3.8 | 24.3 | 9.8 | 8.3 |
| Until the second node to vote has read it | 0.3 | 4.2 | 2.7 | 5.2 |
| That node's write, fsync and vote | 0.9 | 3.7 | 7.3 | 4.3 |
| Until the worker has read the vote | 0.6 | 8.5 | 1.4 | 11.1 |
| Total | 5.5 | 40.8 | 21.2 | 28.9 |
| Longest gap between the batch's ticks | 1.3 | 13.2 | 3.7 | 7.4 |

The worker's thread needs 0.4 cores, and waits for a CPU when other threads are busy, as at the start and around faults. Two workers had twice its scheduler weight. A higher priority alone halves the tail, which confirms that.
The batch rule then multiplied the delay. A batch ended at the first tick without acks, which a late worker seldom sees, or 15 ms after the first tick with acks. It was appended only after that tick's backlog of writes.

## Options

| Variant | p99 of each trial (ms) | Median write latency (ms) | Kept |
|---|---|--:|---|
| Unchanged | 45.8, 48.4, 50.2, 50.4 | 23.5 | |
| Two workers | 30.8, 31.0, 35.1, 43.3 | 26.7 | No: 3.3 µs more per write |
| The worker's thread at nice -10 | 23.4, 23.9, 24.1 | 24.5 | No: it needs root, and the write latency rises |
| A: the batch ends before the tick's writes, and at most 7.5 ms after the tick before its first ack | 29.3, 30.6, 34.0 | 23.4 | Yes |
| A, and a late timer skips the ticks that it missed | 30.8, 31.6, 34.0 | 23.4 | No |
| B: that and [the other CPU options](worker-cpu.md), with no uncommon traps | 29.1, 29.8, 31.1 | 23.5 | No |
| B, and a 0.7 ms scheduler slice for the worker's and the ledger's threads | 28.8, 29.1, 33.5 | 23.6 | No |
| B with traps, and every JVM's compilers at nice 8 | 26.6, 29.3, 29.8 | 23.3 | No: little more than the noise, for a change to every process |

The two halves of A were not measured apart. A makes 4% more entries, and the ledger's CPU per write went from 1.33 to 1.36 µs. Acks that never pause now make an entry every 8 ms instead of every 16.

## Against 0.3.0

The two builds ran side by side on two cores each of a machine with a load average of 30 to 60, for 486 s and 18 rounds, twice, and swapped their cores.

| Figure | Now | 0.3.0 |
|---|---|---|
| Ack to commit, p50 (ms) | 9.2, 9.1 | 9.8, 10.0 |
| p99 | 44.5, 39.9 | 43.0, 40.2 |
| p99.9 | 93, 76 | 121, 104 |
| Median write latency (ms) | 28, 28 | 33, 35 |

The first trial of 0.3.0 did not end with `zero_loss`, and its recording was not kept.

## Wrong guesses

The earlier entry blamed the length of a burst of acks and the reconnects. But a higher priority shortens neither, and it halved the tail. Recompilation after a fault's new branches looked likely too, but
removing it changed little.

## What stands in the way

Over half of the remaining tail is the ledger's and the worker's threads waiting for one of two cores, or the worker sending its backlog. An unprivileged process can raise their share only by lowering the database's, and a higher share raised the write latency.
