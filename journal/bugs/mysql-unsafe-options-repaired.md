# Unsafe options of a semi-sync my.cnf were replaced with safe ones

**Found by** a comparison with hand-started servers (by a model).

**Symptom.** Without `log_slave_updates`, which is MariaDB's default, a lagging replica gets none of its missing rows from a
promoted node, so a second failover loses them. The trial ran with that option on. It also replaced another storage engine, a
disabled binary log and data on a tmpfs. The report listed each change, but the verdict was that of a safer cluster.

**Fix.** A semi-sync file now runs with its own `log_replica_updates`. MariaDB's position then includes `gtid_slave_pos`, a
node's log counts as partial, and the restore rewinds a replica that its primary cannot supply. Refusing such files was rejected,
because they are ordinary. The other three options cannot run, and are refused by name. An async file still gets all four
changes, and its suggested fix names the options.

**Cost.** If the only replica lags behind a node that has been the primary before, MariaDB refuses it with error 1236, and the
successor acknowledges nothing. That happened in 3 of 12 trials of three rounds, on a busy machine. Under `AFTER_SYNC` the round's
read then timed out too (fixed in `after-sync-read-without-replica.md`).

**Tests.** `MysqlRoleTest`, `MysqlInspectionTest`, `ServerDifferentialTest`.
