# A slow WAL writer hid PostgreSQL's heartbeat

**Found by** a review of the code (a model).

**Symptom.** An existing cluster had `wal_writer_delay = 10s`. A hook revoked the load's write privilege, and a job partitioned the primary 5 s later. With an
overstated `failover.detection_timeout`, the idle round was `zero_loss`. A hook that partitioned at once and went on for 3 s was `insufficient_acks`.

**Cause.** [The heartbeat](overstated-detection-timeout.md) commits without another WAL record, so the server leaves its flush to the WAL writer.

**Fix.** If `wal_writer_delay` exceeds its default, the heartbeat also commits an empty logical message at `synchronous_commit = local`. Only a slot of
lossmeter's own database can decode it. The first trial is now `insufficient_acks`, and the second `zero_loss`.

**Cost.** On such servers, up to ten flushes a second while acks are missing.

**Limit.** A revoked `EXECUTE` on `pg_logical_emit_message` needed [a second fix](revoked-function-delays-heartbeat.md).

**Test.** `PostgresqlReplicationTest.heartbeatIsFlushedDespiteALongWalWriterDelay` failed without the fix.
