# Incremental reads and restore

## Problem

A round must read the writes since the previous round on whichever node is now primary, under load, and then make the deposed
node a full replica again. A complete read per round grows with the table. A cursor that skips one stored row is a false loss.

The contract: a read returns every stored row whose write was sent after the cursor was taken. Older rows may come too. A reader
may find out only after reading that its cursor is invalid, so it returns false and the caller starts again with new collectors.

## Cursors

Only the chosen options were built. The others fell to a counterexample.

| Database | Rejected | Chosen |
|---|---|---|
| Built-in | Reading only the log: it would report rows that the state lacks. | A log position, valid if the node's epoch history contains it. |
| PostgreSQL | The heap's block count: each backend keeps filling its own older block. | An index on the identity, and each client's highest stored identity. |
| MySQL | `AUTO_INCREMENT`: a lagging node that is promoted assigns lower values, and can get the cursor's row later. GTIDs: they describe the log, and are reused after a crash with `sync_binlog=0`. | The same index. For the binary log, a file position per node, kept while the node is down. |
| Redis | The replication ID and offset: a restart loses them, and they locate no row. | Each list's length, and a digest of the values at those indexes. |

The identity cursor would be right on any node. It still requires the listed rows exactly once, because a node without them has
lost older writes, and a complete read finds those in the round that lost them. The index exists only with several rounds.

`RoundsBenchmark`, 600,000 new rows, six reads per size, alternately, on a busy machine: 0.459, 0.274, 0.357, 0.168, 0.221 and 0.295 s
at 1 million rows; 0.217, 0.561, 0.277, 0.222, 0.273 and 0.204 s at 200 million.

## Restore

- An ordinary restart was rejected: under `restart_as_primary`, Sentinel or an external manager the node returns writable, and
  its losses would be charged to the next round's fault.
- MySQL has no rewind, and cloning is absent from MariaDB and grows with the table. Deleting the rows of errant GTIDs misses a table
  that a crash left ahead of or behind its binary log. A consistent snapshot of the primary needs a global lock. So the node
  skips to the primary's GTIDs, and the tables are compared from the previous cursor: primary, node, primary again.
- pg_rewind runs crash recovery on an unclean target. On a standby that writes a checkpoint into a timeline that it does not own,
  so a diverged standby is shut down cleanly first.
- A replica set could grow only by an election, which would have been an uncounted failover. Adding a member in place lets the
  manager's copy be stale, and with five nodes a quorum could then miss the new member. With rounds, the manager therefore counts
  every node that it has repointed. Doing so in every trial broke `doesNotWaitForNodeOutsideReplicaSet`.
- A built-in log that was cut before the checkpoint rebuilt the whole state, and damage there went unnoticed. Recovery now checks
  the last segment's part of the log, and steps back one segment at a time.

## Wrong guesses

- "Caught up" first meant within 5 s of the primary. On a machine with a load average of 134, a MariaDB applier stayed 6 s behind at
  500 writes/s, so the restore never ended. The wait now lasts while the replica makes progress.
- Every binary log file was expected to be readable up to its listed size. After a power cut with `sync_binlog=0`, MariaDB listed
  4,096 bytes and could send 325, so the trial ended as `final_read_failed`. The server's own error for a torn file now ends that file.
- The refusal of link faults under Sentinel took the list of all possible steps for a sequence, and refused five of eleven presets.
- Dropping a restored node's binary log seemed harmless once every replica had caught up. With `sync_binlog=0` and `cluster-power-cut`,
  a MariaDB replica fell back behind it, and 4 of 8 rounds had `no_failover`. Syncing the replicas' logs after the restore is untried.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Rounds

Two nodes under async, on a busy 32-core AMD EPYC virtual machine, with the two sizes run alternately. Times are medians and ranges.
A rejoin includes the JVM's start and runs under 60,000 writes/s, of which the primary sustained at least 58,300.

| What | Runs | 1 million rows | 200 million rows |
|---|--:|---|---|
| Read of 600,000 new rows, state and log | 6 | 0.28 s (0.17 to 0.46) | 0.25 s (0.20 to 0.56) |
| Rejoin after kill -9 | 3 | 1.4 s (1.3 to 1.9), 2.7 core-seconds | 1.6 s (1.5 to 1.7), 2.7 core-seconds |
| Rejoin without the last 16 MiB of the log | 3 | 2.3 s (1.7 to 2.4), 3.8 core-seconds | 1.9 s (1.9 to 2.9), 3.8 core-seconds |
| Rejoin with an empty disk | 1 | 1.8 s, 3.8 core-seconds | 36 s, 52 core-seconds |

Core-seconds are those of the rejoining node. With the class path of Measurements and 16 GB of disk:

```sh
java -cp "$CLASS_PATH" org.lossmeter.adapters.builtin.benchmark.RoundsBenchmark benchmark-data 6 1000000 200000000
```

`RoundsBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/round_cost.py`.
