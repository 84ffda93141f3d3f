# The MySQL and MariaDB adapter

## Problem

The failover manager needs terms, fencing and comparable positions, and these servers have none of them. The usual
administrative commands can also change what is measured: killing a waiting commit can acknowledge it, and restarting
MariaDB's applier can delete its backlog. The adapter must neither add a loss nor hide one.

All runs used MySQL 9.6.0 and MariaDB 10.11.19 on a shared 32-core machine, mostly at a load average of 150 to 270.

## Decisions

The rejected options in this table were rejected by reasoning. None was built or measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Open-loop load through a blocking driver | A thread per connection sends its whole queue as one INSERT. | One row per statement limits a client to one write per commit latency. The price of batching is that a lost transaction holds several writes. |
| Closing a connection after a timeout | Close the socket, obtained through a socket factory. | `Connection.abort` may send KILL, which ends the semi-sync wait. |
| Storing the term | A row written with `sql_log_bin=0`. | A replicated row cannot commit while the replicas are fenced. |
| Position | The latest term in the node's GTIDs, then that term's transaction count. | A total count includes diverged transactions, which cannot be truncated, and could rank a stale node first. |
| Demoting a primary | `read_only` with a 1 s lock timeout, retried. | KILL or disabling semi-sync releases waiting commits, so the manager would cause the loss. |
| Draining MariaDB with both threads stopped | Switch to the relay log's file position, then compare GTIDs. | Starting the applier before the fence would apply the backlog under `apply_backlog: false` too. |
| Draining MariaDB after a restart | Leave the relay log to be discarded, as the server does. | Salvaging it would hide a loss that users have. |
| Parallel read without a key | Eight hash partitions on a checksum byte. | Eight filtered scans read the table eight times. |
| Reading the binary log | Debezium's client, with a check that the events cover each file. | `mysqlbinlog` needs another program and a text parser. |

## What failed

- **MySQL's promotion hung after a power cut.** The first `power-cut` and `crash-restart` trials ended as `no_failover`.
  The log of the second showed that the relay log ended inside a transaction, and that `STOP REPLICA` waited 60 s for the
  rest. Killing the applier's coordinator thread returns at once, and a partial transaction was never acknowledged. Both
  faults then gave `zero_loss`.
- **MariaDB's table was unreadable after `cluster-power-cut`** (error 1696), so the trial was invalid. The table had been
  created at the first start, and its `.par` file did not survive. Tables are now part of the installation, which is synced.
- **Concurrent `mariadb-install-db` runs failed** in three trials with `Unknown table 'mysql.tmp_user_sys'`. They shared
  `/tmp`. With a `TMPDIR` each, none of the next 21 trials failed.
- **The oracle saw two primaries** in three trials. It took every writable node for a primary, but an old primary cannot
  set `read_only` while a commit waits (https://bugs.mysql.com/bug.php?id=96644). It now reads the stored role too.
- MariaDB refused to partition by a generated column (error 1486). A column with an expression default works on both.
- Connector/J 3.5.11 threw a `NullPointerException` when configured through its builder. A URL with properties works.

## Results and wrong guesses

The tables in the last section come from the 43 oracle-checked trials after these fixes: no misclassified write, no
anomaly between table and binary log, and no ack whose delivery the tap could not decide.

- `sync_relay_log=1` does not make MariaDB safe. `double-failure` lost 680 writes in an earlier run and 260 in the final one.
- `apply_backlog: false` does not always lose. In one MySQL trial the starved primary committed only 63 transactions, both
  replicas received all of them, and the one without a backlog won the tie.
- MySQL with `sync_relay_log=1` on a filesystem image was slow on this machine: those four trials acknowledged 1,215 to
  1,896 of 7,323 to 22,027 writes, and the rest were unanswered. Their zeros are weak evidence.
- The first pair of trials at 60,000 writes/s ran at a load average near 270. MySQL acknowledged about 20,000 writes/s.
  MariaDB acknowledged 58,000, but its replica had applied only 2,152 of 5,151 transactions at the fence and missed the
  30 s failover deadline, so that trial was inconclusive. Their final reads took 4.2 s for 0.52 million rows and 8.6 s for
  1.18 million. The documented pair ran on a quieter machine with a 120 s deadline.

## A reply lost in the worker's own forwarder

An oracle-checked MySQL trial at 60,000 writes/s, in which nearly every write timed out, had one
identity that the tap saw acknowledged and the ledger listed as unanswered. JDBC connections pass
through a forwarder in the worker. It had read the reply just as the timeout closed the driver's
socket, and then closed its own side cleanly. The 43 earlier trials had few replies near a timeout.

With `load.timeout=50ms` and 20 ms of link latency on MariaDB, three trials had 220, 162 and 164 such
identities. A close now shuts down only the driver's output, so the driver reads whatever the
forwarder passed on, and a forwarder that drops input resets its connection to the tap. The same
three trials then had none, and the undecidable acks stayed at about 400 each. The two parts were
not measured separately.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Rates

One 20 s `kill-9` trial each on version 0.1.0, under semi-sync, with 400 clients offering 60,000 writes/s, three trials at once on a 32-core
machine. The oracle checked each and found no misclassified write. The workers offered every scheduled write and the ledger
never stalled them, so the server set each lower rate. Each SQL commit took all of its connection's queued writes, as with a high
`load.writes_per_commit`. For the default of one, see the commit rate.

| Server | Connections | Acknowledged writes/s before the fault | Final read | Workers' CPU per write, with the tap's relays |
|---|--:|--:|---|--:|
| MySQL 9.6, `ack_point: receive` | 16 | 53,200 | 1.01 million rows in 2.7 s | 28 µs |
| MariaDB 10.11 | 16 | 39,300 | 0.82 million in 1.5 s | 24 µs |
| PostgreSQL 18.6 | 16 | 60,000 | 1.11 million in 1.7 s | 30 µs |
| Redis 8.8 | 400 | 60,100 | 1.10 million in 0.6 s | 28 µs |
| Valkey 9.1 | 400 | 60,100 | 1.11 million in 0.6 s | 30 µs |

With the default `ack_point: fsync`, MySQL could not keep up at this rate and nearly every write timed out. The default
`load.rate: auto` finds what your servers sustain.

### MySQL and MariaDB results

Lost acknowledged writes and their cause, from mysql.yaml: one trial per cell, with
4 clients at 100 writes/s. Settings not shown are the defaults: semi-sync, no fallback. A single 0 does not show that a
setting is safe.

| Fault | Setting | MySQL | MariaDB | Cause |
|---|---|--:|--:|---|
| `split-brain` | | 0 | 2 | `cancelled_commit` |
| `split-brain` | `fallback_timeout: 1s` | 179 | 178 | `fallback`, `two_primaries` |
| `replica-lag` | `mode: async` | 185 | 198 | `async_replication` |
| `apply-lag` | `apply_backlog: false` | 220 | 225 | `backlog_discarded` |
| `double-failure` | | 0 | 0; 1,443 at 1,000 writes/s | `backlog_lost_at_restart` |
| `cluster-power-cut` | | 0 | 0; 551 at 1,000 writes/s | `backlog_lost_at_restart` |
| The replicas restart with a backlog | For MySQL, `relay_log_recovery=ON` | 129 | 119 | `backlog_lost_at_restart` |
| The replicas disconnect, then the primary dies | `wait_no_replica=OFF`, `fallback_timeout: 10s` | 315 | 316 | `no_replica_wait` |

MariaDB loses writes under the defaults when the replica that confirmed them restarts, because a GTID replica does not
apply the relay log from before its restart.
