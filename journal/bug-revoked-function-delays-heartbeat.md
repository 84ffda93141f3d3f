# A revoked function left PostgreSQL's heartbeat to a slow WAL writer

**Found by** a reading of the journal (by a model).

**Symptom.** As in [the first case](bug-wal-writer-delays-heartbeat.md), on PostgreSQL 15 with `EXECUTE` on `pg_logical_emit_message` revoked.
One of three trials, whose primary was idle for 5 s before its partition, was `zero_loss`.

**Cause.** The heartbeat ignored the denied call, and so was flushed only every 10 s.

**Fix.** After a denial, one transaction at `synchronous_commit = local` creates and drops the view `lossmeter_heartbeat`. That needs only the privilege
with which set-up created the probe table, and no other session sees the view. If it fails too, the heartbeat counts as not sent. Both reruns were `insufficient_acks`.

**Rejected.** A write to the probe table: the hook that stops the load may have locked it or revoked its privileges.

**Cost.** On such servers, up to ten such transactions a second while acks are missing. They leave dead catalog rows and fire event triggers.

**Test.** `PostgresqlReplicationTest.heartbeatIsFlushedWithoutThePrivilegeToEmitAMessage` failed without the fix.
