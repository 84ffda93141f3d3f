# A power cut did not expose remote_write

Found by a reading of the journal (by a model).

**Symptom.** PostgreSQL with `remote_write` acknowledges before a standby's fsync, yet `cluster-power-cut` lost nothing.

**Cause.** A standby starts its fsync right after it has confirmed the write. SIGSTOP lets that fsync finish, and a loop device
keeps every submitted block. Three orders of stop, kill and shutdown each lost nothing in 10 rounds.

**Fix.** The server's filesystem is in a file on a second filesystem, whose page cache acts as a drive's volatile cache. A power
cut first freezes that outer filesystem on each replica, which blocks fsyncs but not buffered writes. It stops the other targets
100 ms later, kills all, and shuts the outer filesystems down. No fsync returns without its data, and no live server sees an error.
The primary's disk is never stalled, because its replicas would catch up.

| `cluster-power-cut`, semi-sync | Rounds with a loss, before | After |
|---|--:|--:|
| PostgreSQL 18.6, `remote_write` | 0 of 5 | 5 of 5 |
| The same under Patroni | | 1 of 1 |
| PostgreSQL, `on`, two rounds of them under Patroni | | 0 of 12 |
| MySQL 9.6 | | 0 of 14 |
| Redis and Valkey, `appendfsync always` | | 0 of 11 |
| Valkey under three Sentinels | 0 of 6 | 1 of 6 |
| MariaDB 10.11, which drops its relay log | 2 of 3 | 2 of 3 |

The Sentinel loss has the cause `unknown`. The built-in manager, which compares rows, loses nothing on the same disks, so Sentinel
presumably promoted the replica that was behind: a restarted one has no replication offset.

**Wrong guesses.** With flushes on both filesystems, an append and fsync took 5.8 ms instead of 2.4 ms, and MySQL trials were
inconclusive. Without the outer flush it takes 2.1 ms. Replicas were first stalled in turn, which let the first fall behind.

**Two regressions**, found by an independent tester (a model) of this fix.

- A replica that was no target caught up during the stall, so a cut of the primary and its fastest replica got a false `zero_loss`.
  The primary's links to survivors were then stalled first, and a cut without the primary stalled nothing if a replica survived.
- SIGKILL of the agent's process group during the stall also killed the shell that thaws the image. That shell now has its own
  session. For a kill of every process, see [kill-leaves-image-frozen.md](kill-leaves-image-frozen.md). Test:
  `ServerDirectoryTest.mountHolderLeadsItsOwnProcessGroup`.

**Cost.** A node needs two loop devices, and its fsyncs no longer flush the host's disk. A power cut of a replica takes 100 ms
longer. The kernel logs I/O errors of the loop device. Kept data needs two mounts.

**Tests.** `ServerPowerCutTest`, and `ServerDirectoryTest.powerCutDiscardsABlockThatTheDeviceHasNotFlushed` and
`powerCutDiscardsAWriteWhoseSyncIsStalled`.

## The stall hid one loss and added others

A third tester (a model) showed that the stall of a survivor's links loses writes, and left two leads. A developer (a model)
reproduced all three at 200 writes/s on an overloaded machine. The replicas confirm on receipt, except under async.

| Power cut of | Lost by round, before | After |
|---|---|---|
| Each PostgreSQL standby, then the primary, in three steps | 0, 0, 0, 0: a false `zero_loss` | 1, 1, 1, 1 |
| A PostgreSQL primary and one standby; the other is healthy | 1, 1, 1, 1 | 0, 0, 0, 0 |
| The same on MySQL | 48, 60, 44, 151 | 0, 0, 0, 0 |
| A PostgreSQL primary and one standby; the other lags by 40 ms | 1, 1, 1, 1 | 1, 1, 1, 1 |
| The same on MySQL | 52, 86, 82, 38 | 19, 2, 3, 2 |
| All async PostgreSQL nodes, in rounds without injected lag | 87 | 2, 2 |

**Causes.** Any other replica, even a dead one, prevented the stall in a step without the primary. Every survivor was cut off,
whether it lagged or not. And the full load went on during the freeze and the 100 ms after it.

**Fix**, in `PowerCutStall`. The stall should add one interrupted fsync, and leave everything else as it was at the step's start.

- A step without the primary always stalls its replicas' disks. Only a reachable survivor can prevent a stall.
- Only a survivor that may lag is cut off. Two probes of the received positions decide, or else an earlier step that affected it and not the target.
- If the primary would go on acknowledging, the workers pause. After the freeze each sends one write per 25 ms until the first ack.
  A synchronous PostgreSQL standby confirms only one batch, which a background WAL record could take during a pause, so its load goes on.

**Rejected.** An fsync that returns without its data needs no stall, but would give a safe setting a false loss. Holding all replication
links during the freeze would let a delayed standby confirm its whole backlog, and in a namespace would wait for a retransmission.

Replicas that lose power in a step after the primary's have finished their fsyncs, as real ones would. That order was not run.

**Open** as `replica-confirms-during-power-cut`. Without the primary among the targets, the load goes on, because a pause would
count as downtime of a live primary. A MySQL, MariaDB or Redis replica can then confirm writes throughout its stall.

**Cost.** A cut with a survivor waits up to 100 ms for a probe. The paused slots count as skipped, and the pause as downtime. A survivor
catches up if no step on it alone caused its lag, and that lag is shorter than a probe. Safe PostgreSQL and MySQL trials stayed `zero_loss`.
`cluster-power-cut` lost 1 write of `remote_write` under Patroni, and 2 of async Redis.

**Tests.** `PowerCutOrderTest` and the separate steps of `ServerPowerCutTest`, both seen failing without the fix, and
`WorkerTest.writeLimitSkipsSlotsUntilItIsReplacedOrExpires`.

## The pause and the probe hid losses

A fourth tester (a model) found three regressions of that fix. During the pause, a primary with `synchronous_commit=off` synced
its acknowledged writes, and async replicas received their whole lag. A survivor that lagged as much as the target passed the probe and caught up.

**Fix**, by a developer (a model). The pause and the probe are removed, so the load is full and every survivor is cut off again.
An async cluster gets no stall: one signal stops all targets. Separate steps and dead replicas still get the stall.

| Power cut of, on an overloaded machine | Lost by round, with the pause | Without |
|---|---|---|
| All nodes, `synchronous_commit=off`; the primary returns | 0, 0, 0 | 11, 4, 19 |
| All async PostgreSQL nodes, 1,000 writes/s, 60 ms latency | 1, 1, 5 | 27, 26, 41 |
| The same with 20 ms | 1, 1, 1 | 19, 48, 22, 8 |
| The same on Redis | 1, 1, 1 | 30, 32, 25, 20 |
| All async PostgreSQL nodes, 200 writes/s, no latency | 2, 2 | 0, 1, 0, 0 |
| A MySQL primary after a fallback and one replica; both replicas lag by 90 ms | 0, 0, 0 | 153, 90, 93 |
| Each PostgreSQL standby, then the primary | 1, 1, 1, 1 | 1, 1, 1, 1 |
| A PostgreSQL primary and one standby; the other is 20 ms from both | 0, 0, 1 | 1, 1, 1, 1 |
| The other lags by 40 ms | 1, 1, 1, 1 | 1, 1, 1, 2 |
| The same on MySQL | 19, 2, 3, 2 | 86, 47, 163, 95 |
| A PostgreSQL primary and one standby; the other is healthy | 0, 0, 0, 0 | 1, 1, 1, 1 |
| The same on MySQL | 0, 0, 0, 0 | 30, 39, 51, 50 |

**Cost.** Three issues are open. `power-cut-delays-survivor` is the last two rows. `replica-confirms-during-power-cut` again includes
cuts with the primary. `async-power-cut-completes-fsync` is the first cause above, as in 0.2.0.
The count at 60 ms is below rate times latency, for a reason that was not examined.

**Rejected.** Stopping async replicas before their primary: a signal is slow, so the row without latency lost 36, 25, 11, 20.

**Tests.** `ServerPowerCutTest.primaryCannotSyncItsAcknowledgedWritesBeforeTheCut` and `PowerCutOrderTest`, both seen failing without the fix.
