# Dropping the probe table stopped replication

**Found by:** an independent tester (a model) of users' applications and existing clusters.

**Symptom.** After a `zero_loss` trial on an active-passive MariaDB pair, the former primary returned, and the new primary's applier stopped with error 1146.

**Cause.** The table was dropped on the new primary while the former one still had unacknowledged rows for it in its binary log.

**Fix.** The tables are dropped only if every other node replies, has no waiting commit, and has no GTID that the primary lacks. Otherwise the probe table is
truncated, and the command that drops it is printed. Looking only for a channel on the primary was rejected: a `cleanup_hook` can create one later, or fail back.

**Cost.** A trial that leaves a MySQL or MariaDB node down leaves an empty table, and with transfers the accounts table.

**Test.** `AttachedSafetyTest.tableRemainsWhileAnotherNodeMaySendRows`.
