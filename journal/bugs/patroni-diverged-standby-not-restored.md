# A diverged standby passed its restore under Patroni

Found by an independent tester (a model) of the connectors.

**Symptom.** 3 of 11 attempts of the Patroni walkthrough ended `restore_failed`, with a standby on its old timeline.

**Cause.** Patroni judges a killed standby by its last restart point, so it does not rewind one that then replays past the fork.
That standby appears in `pg_stat_replication` at each retry, which the restore took for replication.

**Fix.** The standby must have been sent the leader's current WAL. Otherwise it is copied after `failover.deadline`.

**Test.** `PatroniRestoreTest.restoreRebuildsADivergedStandbyThatStillStreams`.
