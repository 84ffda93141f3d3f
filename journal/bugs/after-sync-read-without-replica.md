# The read of a MariaDB primary without a replica timed out under `AFTER_SYNC`

**Found by** trials of a file without `log_slave_updates` (by a model).

**Symptom.** No replica connects to the new primary, whose commits wait for one. The round's read times out, so the round is
unresolved and rules out "yes".

**Cause.** A second commit group holds the log's lock while the first waits for a replica. On a hand-started server,
`SHOW BINARY LOGS`, `SHOW MASTER STATUS` and `SHOW BINLOG EVENTS` then all blocked.

**Fix.** Neither the status variables `binlog_snapshot_*` nor the replication stream need that lock. If the listing takes over 2 s,
`BinlogScanner` measures the files by streaming them, continues after a torn one, and must reach the end of the last complete commit.
Ending the waiting sessions was rejected, because a read must not change what the clients see.

**Cost.** Such a read waits 2 s and streams the attempt's log once more.

**Test.** `MysqlRoundsTest.readsANewPrimaryWithoutAReplicaUnderAfterSync`.
