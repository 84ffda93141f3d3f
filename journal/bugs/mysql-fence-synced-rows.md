# A fence synced MySQL's rows, and a promotion did not sync MariaDB's term

**Found by** a reading of the code (by a model).

**Symptom.** With `innodb_flush_log_at_trx_commit` below 1, a fence made a MySQL replica's rows durable, which the user's tool
does not. On MariaDB, a power cut after a promotion took the node's term.

**Cause.** Every stored term ended with `FLUSH ENGINE LOGS`, which syncs all of InnoDB's log on MySQL and nothing on MariaDB.

**Fix.** A fence and a repoint no longer sync. A promotion does, directly after `RESET REPLICA` has synced the rows itself.
MariaDB's control table uses Aria, which has a log of its own.

**Test.** `MysqlDurabilityTest.fenceSyncsNoRowsAndAPromotionSurvivesAPowerCut`.
