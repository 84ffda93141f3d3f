# Replication in the built-in database

## Problem

With safe settings the database must never lose an ack, or every zero-loss check of the harness becomes doubtful. Each
unsafe setting must lose writes through its real mechanism. And the three nodes are most of a trial's CPU time.

## Protocol

These choices were reasoned, not measured against alternatives.

- **No Raft library.** Async acks, a fallback timeout and a badly chosen candidate are the behaviours under test, and a
  correct library excludes them. With safe settings the argument is still Raft's: an ack is on two of three disks, the
  manager fences two of three nodes, and it promotes the highest (last record's term, record count).
- **Replicas store the primary's bytes.** A byte offset then means the same everywhere, the log file is the only send
  queue, and live replication and catch-up are one code path. The price is one page-cache read per batch and replica.
- **Divergence comes from each epoch's last position**, exchanged once per connection. No search, and no record index.
- **An epoch is a term plus the primary's incarnation.** Terms alone fail under `restart_as_primary`: the primary comes
  back with a shorter log and writes other batches at the same offsets in the same term, which a replica would not notice.
- **No empty record at promotion.** A primary acknowledges only writes of its own term, and such an ack also covers the
  backlog before it.
- **The ack follows the apply.** `RPUSH` needs the list's length anyway, and the barrier write of the final read then
  proves that the whole log is applied.
- **Role changes block the event loop while they fsync.** They are rare, and nothing can interleave with a fence. A node
  whose disk is stalled therefore stops answering once it is fenced; it closes its waiting clients first.

One assumption was wrong. Recovery first took any complete frame with a bad checksum for corruption, which stops a node
from voting. A power cut can leave exactly that as the last frame, so a cut of the whole cluster could have left no
voters. Only damage before the last frame counts now.

## CPU

Measured with `DatabaseBenchmark` at 60,000 writes/s over 400 connections, on a shared 32-core machine. Thread times
with a 2 ms group commit, at a load average of about 20:

| Thread | µs per write | Context switches per second |
|---|---|---|
| Primary, event loop (three quarters in the kernel) | 14.3 | 683 |
| Each replica, event loop | 2.0 | 616 |
| Each node, fsync thread | 2.1 | 1,790 |

At 540,000 writes/s over 8 connections the primary took 1.1 µs per write and a replica 0.8. So storing a write is cheap;
the cost is in socket calls per client, and in wake-ups and fsyncs per batch.

The group commit interval was the largest lever. In three simultaneous pairs, 10 ms instead of 2 ms took the three
nodes from 16.3 to 13.0, from 24.9 to 19.7 and from 25.8 to 19.7 µs per write.

Two prototypes let the primary's event loop sleep until the next group commit. The first comparison, run one after the
other, showed a gain of up to 30%, but the machine's load changed between the runs. Simultaneous runs gave:

| Group commit | No sleep | Sleep when no ack is outstanding | Sleep after every group commit |
|---|---|---|---|
| 2 ms | 24.4 | 24.7 | 23.5 |
| 2 ms | 9.7 | 9.3 | 9.2 |
| 10 ms | 7.3 | 7.2 | 6.9 |
| 10 ms | 6.5 | 6.8 | 6.4 |
| 10 ms | 7.9 | 9.4 | 7.6 |

This is inconclusive: the load average was 97 to 227, and a thread that waits for a core already reads its sockets in
batches. Neither prototype was committed. The first idea is in the product as timer-paced polling, commit `01c99e0`.

## Simulation

`DatabaseSimulationTest` checks after every event that terms never decrease, that a term has one primary, and that every
later primary's log has every ack. It reads each new primary's state after a barrier write. Once the faults end, the
cluster must acknowledge writes again, and all logs and states must become equal.

The first 500 seeds and 24 real-process trials passed, but the first long run lost an ack at seed 20428. A fenced replica
reported 180 records received, of which 160 were synced. It won the promotion, all three nodes lost power, and the
delayed `PROMOTE` reached it after its restart with the shorter log. The wrong guess was that an unsynced position is
harmless because a restarted primary waits for the manager; that misses a restart between the fence and the promotion.
A fence now fsyncs the log before it replies (commit `cf9e039`). Refusing `PROMOTE` after a restart would also have
worked, at the price of another election. After the fix, seeds 0 to 99,999 passed: 677 million events, 39 million acks
and 405,620 failovers, in 9 CPU-minutes.

The checks can fail. Each of six bugs injected from test code is caught within 500 seeds: reading before the apply, an
fsync that does nothing, reporting a position without fencing, reporting the applied position as received, a term that
is not durable, and counting a batch as confirmed when sent. Each of seven unsafe settings loses an ack. The simulation
does not cover wiped disks or `restart_as_primary`; `BuiltinReplicationTest` covers an empty disk and that setting on
real sockets.

`DatabaseBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run cpu`.
