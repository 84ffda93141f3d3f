# Ledger protocol

## Problem

An ack counts only once it is durable on a ledger majority, and a node may return with an old or
empty disk. The ledger must not stall the clients when a node dies, because a pause in the load lets
database replication drain and hides loss. Its CPU cost is part of the product's main figure.

## A Raft library, or leaderless streams

No Raft version was built. The first two rows come from the preliminary research (three nodes, four
CPUs each, fsync on, 300 acks of 24 bytes per record, medians of three runs). The last was measured
here with `LedgerBenchmark` on an overloaded machine, with 1,000-byte entries. Its per-ack columns
*assume* 300 range-coded acks per entry. The rows were not run side by side and their records differ
in size, so they support no precise ratio.

| Store | Source | Records/s | Million acks/s | CPU µs/ack |
|---|---|---|---|---|
| etcd 3.4.16 | research | 10,700 | 3.2 | 2.06 |
| SOFAJRaft 1.4.1, no client hop | research | 11,800 | 3.5 | 1.23 |
| This ledger | measured | 117,000 (114,000 to 149,000) | 35 | 0.12 |

A trial needs 200 records/s, so capacity decided nothing. These reasons did; they are argued, not
measured:

- Killing a Raft leader stops commits for an election. Here any majority commits.
- Raft assumes that a node never loses synced state. An old disk breaks that silently; the usual
  remedy is a membership change for every restart.
- A stream has one writer and its entries never change, so nodes never disagree on content. Only the
  final lengths need consensus.
- Raft resumes when a lost majority returns. We need the opposite, with evidence.

The price is a protocol of our own, hence [the simulation](ledger-simulation.md).

## The epoch is a vector of incarnations

The first plan was a counter that the controller raises for each restarted node. It was dropped on
paper, for two reasons.

1. With the controller paused, a restarted node stays out of service, and the next single failure
   invalidates the trial.
2. With two controllers it loses a commit. The new controller raises node A alone to epoch 9, and A
   votes for an entry. A loses its disk. The old controller re-admits it in epoch 5 from B and C,
   which lack the entry. B then reaches epoch 9, receives the entry and votes. The writer has two
   votes of epoch 9, and only B has the entry.

A vector of incarnations (the crash vector of the diskless recovery literature) fixes both: B cannot
help A recover without changing its own epoch. The Paxos ballot became a separate number. Appends
need no epoch, since a vote describes the node's state and not one request.

The seal became simpler too. Nodes already fetch what their peers have, so one condition replaces a
fence round and a write-back round: a fenced majority of one epoch reports identical streams.

## Measuring contact

Three options were rejected by counterexample, without being built.

| Option | Counterexample |
|---|---|
| The controller measures | Its own pause looks like a loss |
| Each node reports its own longest gap | Pause each node for 3 s in turn: all report 3 s, and a majority was always in contact |
| Numbered rounds, each taking its shortest measured duration | A node that wakes inside a long round measures it as short |

Instead, each node holds a proven bound for the whole ledger and adopts a better one from any peer.
Heartbeats queued for a paused majority are all answered when it wakes, so a gap must end when the
answer arrives and not when its heartbeat was sent. The mutation `END_GAP_AT_HEARTBEAT` shows that
the other choice hides the pause.

One real-process trial each, at 2,000 writes/s:

| Harness fault | Verdict | Reported gap |
|---|---|---|
| Each node paused for 3 s in turn | `zero_loss` | 95 ms |
| Each node killed in turn | `zero_loss` | 102 ms |
| Two nodes cut off for 5 s in turn | `zero_loss` | 158 ms |
| Controller paused for 5 s | `zero_loss` | 285 ms |
| Controller's ledger links reset for 5 s | `zero_loss` | 118 ms |
| All disks full for 3 s, then stalled for 3 s | `inconclusive` (`under_load`) | 295 ms |
| Two nodes killed together, returning intact | `invalid` | |
| Two nodes paused together for 3 s | `invalid` | |

## One file, with back pointers

A file per stream needs an fsync per stream, and a trial may have 400. One shared file needs an
index: a dense one is 1 GB for 400 streams over 56 minutes, and a sparse one makes each stream's read
scan the whole file (both calculated). So each entry points to its stream's previous entry, and
memory keeps one checkpoint per 512 KiB.

## CPU

CPU seconds to commit 400,000 entries unpaced, versions alternating. Wall times ranged from 6 to 18 s
under a load average of up to 340, and say little.

| Version | CPU s |
|---|---|
| First | 40.9, 38.9 (the third run's output was lost) |
| One vote per stream and fsync, not per append | 39.5, 39.2, 32.7 |
| Also one socket write per event loop iteration | 21.0, 21.1, 13.7 |

Merging votes was expected to matter and gained nothing measurable. System calls were the cost.

A paced load has nothing to merge: its cost is wake-ups and fsyncs, about 70% kernel time, and
follows the number of batches. Alternating runs, 2 streams:

| Batch interval | Cores | µs per write at 60,000/s (derived) | p99 append to commit, ms |
|---|---|---|---|
| 10 ms | 0.33, 0.28, 0.28 | 4.7 | 8.9, 7.9, 6.7 |
| 20 ms | 0.14, 0.13, 0.17 | 2.4 | 4.2, 3.8, 3.1 |

An ack also waits up to one interval for its batch, and a killed worker leaves that much uncovered.
A delay in the nodes to merge two streams' fsyncs was not built: by the per-thread profile it would
save about a fifth, where the same delay spent on the batch interval saves half.

With 400 streams at 10 ms (40 MB/s per node, all writers on two threads, one run on the overloaded
machine) every entry was read back correctly, but the process was saturated: p50 572 ms, catch-up from
an empty disk 13 s, seal and read 3.0 s. The bottleneck was not identified. A worker with one client
writes far smaller entries than this test did.

One further 672,000-entry run gave all three nodes, the writers and the reader a single 192 MiB heap.
It completed, more slowly: catch-up from an empty disk took 4.5 s, seal and read 2.0 s.

`LedgerBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run ledger`.
