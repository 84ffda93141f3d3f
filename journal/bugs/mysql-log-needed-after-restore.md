# A MariaDB replica needed a binary log that the restore had deleted

**Found by** a reading of the journal (by a model).

**Symptom.** With `sync_binlog=0`, rounds of `cluster-power-cut` ended `no_failover`.

**Cause.** A rewind deletes a node's binary log. A later power cut moved a peer's position to before that rewind, so it could not
follow the node. `damaged-log-tail` did the same, and at a low rate also removed the log's header, without which MariaDB exits.

**Fix.** With an unsynced log or a `wipe` step, each restore ends by rotating every log, which syncs it. Damage to a tail spares
the header.

**What remains is MariaDB's.** With `sync_binlog=0`, a successor's only replica can stay connected without an error and receive
nothing, so the round can still be `no_failover`. In a trial of ten rounds, ext4 left the unsynced log padded with zeros to a block
boundary. MariaDB 10.11 logs `Event invalid` at its recovery and keeps that tail. For a replica that is behind, the dump thread
stops there, in a file of the same round that no restore has touched. Hand-started semi-sync servers did the same after zeros were
appended to a killed primary's log: both replica threads showed `Yes`, and the next commit waited.

**Tests.** `MysqlDurabilityTest.replicaWithAnUnsyncedLogNeedsNoLogThatARestoreDeleted`, `BinlogDecoderTest`.
