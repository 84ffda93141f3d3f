# A FUSE volume for real servers' disks

## Problem

Loop devices needed root, and a power cut on them was a freeze, a wait and a kill. The cluster changed in those 100 ms, so some
counts were the injector's own; see [bugs/power-cut-keeps-submitted-writes.md](bugs/power-cut-keeps-submitted-writes.md). A frozen
image also outlived a killed agent.

## A library, or the device

jnr-fuse 0.5.8 runs on Java 17, and jfuse needs Java 22. Commit 7405243b has a write path on jnr-fuse, without an undo log, and
the comparison. These are three alternating runs on two cores of a busy machine.

| | jnr-fuse | `/dev/fuse` through JNA, with the undo log |
|---|---|---|
| Start, s | 1.17, 1.33, 1.12 | 0.63, 0.70, 0.66 |
| Append of 100 B, median µs | 89, 92, 75 | 87, 99, 79 |
| Overwrite of 8 KiB, median µs | 124, 120, 97 | 103, 122, 32 |
| New dependencies | 13 jars of 4.5 MB, and libfuse 2 | None |

Speed does not decide. The library blocks one thread for each stalled fsync, and needs a system package. With the device, one
thread defers replies and reads the power flag before each, so the volume has no lock. We chose the device.

## Decisions

- **A process of its own.** A process that is killed while it waits for its own filesystem never exits.
- **Stalled fsyncs are parked with ptrace.** The kernel locks a file during its FSYNC request, which blocks writes and would hide
  the loss of background syncs. The volume replies at once and stops the caller before it returns. Redis with `everysec` then lost
  917 to 1,037 writes at 200 a second in a stall of over 4 s, in 5 of 5 rounds.
- **`syncfs` never arrives.** PostgreSQL's one use of it is replaced by the equivalent `fsync` method.
- **SIGSTOP ends clients' connections**, 0.1 to 8 ms after the flag, and once 20 ms, on an overloaded machine. See
  [Acks after the flag](#acks-after-the-flag).
- **The flag waits at most 4 ms for the packet filter.** Without that bound, the first cut under Patroni waited 15.6 ms.

## Wrong guesses

- An instant cut would expose `remote_write` by itself. With an fsync of 1 ms, one cut at 260 writes a second lost nothing.
  `cluster-power-cut` now slows PostgreSQL's standbys by 50 ms in a step of its own, and lost writes in 10 of 10 rounds.
- One SIGSTOP stops a process. The main thread of Redis waited for its volume and kept the signal, so each thread now gets one.
- A direct write needs an fsync of its own file. InnoDB relies on any fsync to flush the device, and the 18th cut of one MySQL
  server left a torn page that its doublewrite file lacked. Any fsync now makes earlier direct writes durable.

## Results

All ran as an unprivileged user, before that last fix. A single server's cuts alternated with and without torn writes.

| Cuts that lost acks | Safe | Unsafe |
|---|---|---|
| Trials of PostgreSQL, `on` and `remote_write` | 0 of 10 | 10 of 10 |
| Trials of Redis, `always` and `everysec` | 0 of 14 | 8 of 8 |
| One PostgreSQL server | 0 of 110 | |
| One Redis server, `always` and `everysec` | 0 of 120 | 20 of 20 |
| One MySQL server, `sync_binlog` 1 and 0 | 0 of 17, then the torn page | 7 of 10 |
| A primary and one replica that confirm on receipt, with a healthy survivor | PostgreSQL 0 of 8, MySQL 0 of 5 | |

Twelve kills of an agent, in set-up, a stall, a cut and a restart, left no process, mount or segment.

The first volume missed its throughput target; see [volume-throughput.md](volume-throughput.md).

## Acks after the flag

SIGSTOP followed the flag by 0.8 to 26 ms in 25 cuts on a busy machine. Replication ends at the flag, so a primary that waits for
neither its disk nor a replica acknowledged that interval's writes and lost them all: the count was partly the injector's own.

| Option | Result |
|---|---|
| SIGSTOP before the flag | An fsync can complete in between, and hide a loss |
| Workers drop replies after the flag | They cannot tell when a reply reached the socket, so they drop the acks that are most likely to be lost |
| A proxy for the clients | One more hop for every write |
| **Workers send nothing after the flag** | Only writes that were already on their way can be acknowledged. It costs one read of shared memory for each send |

A worker on another machine cannot read the flag, so it got the proxy later; see [bugs/remote-worker-after-cut.md](bugs/remote-worker-after-cut.md).

## A cut that found nothing to lose

One cut of `cluster-power-cut` under `remote_write` lost nothing, and its recording was not kept. 25 further cuts lost 1 to 17 writes each.
The first guess was the gap between two delayed fsyncs, but `pg_stat_replication` showed no unsynced standby in only 5 of 3,710 samples.
The other way to an empty cut is 50 ms without a commit, which a starved worker or primary gives. At 6 writes a second, 4 of 5 cuts lost nothing. The cut now follows
an ack, which starts a delayed fsync. A longer delay would also do, but it inflates async counts and can reach the clients' timeout.
At 6 writes a second, 4 of 5 cuts then lost a write.

## Results in trials with rounds

These ran through `benchmarks/power_cuts.py` as an unprivileged user on an overloaded machine, which made many rounds inconclusive.

| Cuts that lost acks | Write-through, fsync of 1 ms | Writeback cache |
|---|---|---|
| Safe PostgreSQL | 0 of 15, torn | 0 of 14, of which 2 across three agents |
| Safe Patroni | 0 of 5 | |
| Safe MySQL | 0 of 15, torn; 7 with `O_DIRECT_NO_FSYNC`. No page was unreadable | 0 of 8 |
| Safe Redis | 0 of 20, torn | 0 of 25 |
| `remote_write` | 25 of 25 | 6 of 6 |
| `sync_binlog=0` | | 5 of 5 |
| `everysec` | 2 of 4, torn | 6 of 6 |
| `everysec` under `disk-stall`, torn | 4 of 4, and 4 of 4 with an fsync of 150 µs | |

Two rounds each of `disk-error` and `disk-full` on PostgreSQL, MySQL and Redis had their effect and lost nothing. One further cut failed because
its processes were not seen to stop within 3 s, probably because of [an exit during the cut](bugs/exit-during-power-cut.md). A thread with a pending SIGSTOP now counts as stopped.
Eight kills by `benchmarks/agent_kills.py` left no process or mount.

## 300 safe cuts

These ran on 95ab930d through `benchmarks/power_cuts.py`, as the user `nobody`, with five trials at a time on five cores. Each had three
nodes and 8 clients at 40 to 200 writes a second. No trial was repeated or left out.

| Cut of all nodes | Cuts that lost acks | Writes lost in one cut |
|---|--:|--:|
| Safe PostgreSQL 18: 55 of `cluster-power-cut`, 45 with torn writes | 0 of 100 | 0 |
| Safe MySQL 9.6: 20 of `cluster-power-cut`, 50 with torn writes, of which 10 with `O_DIRECT_NO_FSYNC` | 0 of 70 | 0 |
| Safe Redis: 60 of `cluster-power-cut`, 70 with torn writes | 0 of 130 | 0 |
| `remote_write` | 20 of 20 | 3 to 7 |
| `sync_binlog=0` | 11 of 15 | 1 or 2 |
| `everysec` | 20 of 20 | 2 to 43 |
| `everysec` under `disk-stall` | 15 of 15 | 85 to 153 |

All 300 safe rounds were `zero_loss`. Three of the four cuts that lost nothing under `sync_binlog=0` were inconclusive, because the new primary acknowledged no write.
The replicas logged that their source lacked the binary logs that they needed.

A safe cut tests little unless there are unsynced bytes. The volume dropped some at every cut of a PostgreSQL node, 207 of 210 of a MySQL node, and only 36 of 390 of a Redis node.
It tore a write in 135 of 135, 10 of 150 and 6 of 210 cuts of a node that allowed it.

**A survivor's link.** The primary and one replica were cut, and replicas confirmed on receipt. If the cut held back any byte for the other replica, it would lose the
writes that only the cut replica had confirmed, as the stall of 0.3.0 did. The control delays that link by 40 ms, to show that the trial can see this.

| Cuts that lost acks | Healthy survivor | Delayed survivor |
|---|--:|--:|
| PostgreSQL | 0 of 20 | |
| MySQL | 0 of 15 | 5 of 8 |
| Redis | 0 of 20 | 8 of 8 |

With the fixes ffe2683e and 55c8c880 added, three cuts of a safe Patroni cluster lost nothing, and 11 kills by `benchmarks/agent_kills.py` left no process or mount.

The cut then [changed](bugs/exit-during-power-cut.md), so a part was repeated on 1e62166d. None of 40 safe cuts and 5 cuts with a survivor lost a write. `remote_write` and
`everysec` under `disk-stall` each lost writes in 5 of 5.

[`rename-of-open-file`](bugs/rename-of-open-file.md) was fixed later.
