# A MariaDB replica needed a binary log that the restore had deleted

**Found by** a reading of the journal (by a model).

**Symptom.** With `sync_binlog=0`, rounds of `cluster-power-cut` ended `no_failover`.

**Cause.** A rewind deletes a node's binary log. A later power cut moved a peer's position to before that rewind, so it could not
follow the node. `damaged-log-tail` did the same, and at a low rate also removed the log's header, without which MariaDB exits.

**Fix.** With an unsynced log or a `wipe` step, each restore ends by rotating every log, which syncs it. Damage to a tail spares
the header.

**Open.** One of six rounds with `sync_binlog=0` was still `no_failover`, on a busy machine. The replica stayed connected without
error 1236, but the successor acknowledged nothing. The cause is unknown.

**Tests.** `MysqlDurabilityTest.replicaWithAnUnsyncedLogNeedsNoLogThatARestoreDeleted`, `BinlogDecoderTest`.
