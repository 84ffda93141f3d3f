# The restore timed out before it rebuilt a Patroni standby

**Found by** a reading of the code (by a model).

**Symptom.** In virtual time, a restore that needed a `failover.deadline` of 3 minutes ended as `restore_failed`.

**Cause.** Patroni gets that deadline to rewind a standby before the restore copies it, but the whole restore had about 2 minutes.

**Fix.** Under another tool than the built-in manager, the timeout includes the deadline.

**Test.** `RoundsTest.restoreOutlastsALongDeadlineOfAnotherFailoverTool`.
