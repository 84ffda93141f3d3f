# A revoked function left PostgreSQL's heartbeat to a slow WAL writer

**Found by** a reading of the journal (by a model).

**Symptom.** As in [the first case](wal-writer-delays-heartbeat.md), on PostgreSQL 15 with `EXECUTE` on `pg_logical_emit_message` revoked.
One of three trials, whose primary was idle for 5 s before its partition, was `zero_loss`.

**Cause.** The heartbeat ignored the denied call, and so was flushed only every 10 s.

**Fix.** A denied call fails the heartbeat, so it counts as not sent and dates no partition. For an independent tester (a model), two idle trials were inconclusive, and one with load conclusive.

**Failed attempt.** After a denial, one transaction created and dropped a view. Five real trials were then `insufficient_acks`, but that fires an existing
cluster's event triggers, and a trial may write only to its own table. That table cannot serve either, because a hook may have locked it.

**Cost.** Such a server has no heartbeat, like MySQL, so `slow-partition-hook` and `overstated-detection-timeout` apply to it.

**Test.** `PostgresqlReplicationTest.heartbeatFailsWithoutThePrivilegeToEmitAMessage` failed without the fix.
