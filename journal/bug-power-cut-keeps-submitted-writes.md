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
  If a replica survives, disks are now stalled only when replicas confirm on receipt and the primary is a target, and its links to the
  survivors stall first. Test: `PowerCutOrderTest`.
- SIGKILL of the agent's process group during the stall also killed the shell that thaws the image. That shell now has its own
  session. A kill of the whole cgroup would still reach it, which was not run. Test:
  `ServerDirectoryTest.mountHolderLeadsItsOwnProcessGroup`.

**Open** as `power-cut-delays-survivor`. A third tester (a model) showed that this stall of the links can itself lose writes: a MySQL survivor that was
ahead fell behind and was promoted, which lost 4 writes where SIGKILL lost none. Stalling the disks alone hides lag, and stalling nothing hides a running
fsync; either can give a false `zero_loss`. A fix needs a disk that holds back the last flush without a delay before the cut.
`PowerCutOrderTest.powerCutAddsNoLagToASurvivingReplica` expects the failure.

**Cost.** A node needs two loop devices, and its fsyncs no longer flush the host's disk. A power cut of a replica takes 100 ms
longer. The kernel logs I/O errors of the loop device. Kept data needs two mounts.

**Tests.** `ServerPowerCutTest`, and `ServerDirectoryTest.powerCutDiscardsABlockThatTheDeviceHasNotFlushed` and
`powerCutDiscardsAWriteWhoseSyncIsStalled`.
