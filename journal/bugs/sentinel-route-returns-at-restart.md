# Under one Sentinel, a restarted replica never fired `caught-up` after an earlier round's failover

**Found by** an independent tester (a model) of the counts, with the preset `rolling-restart`.

**Symptom.** Every round after a failover was `fault_missed`, although the replicas replicated.

**Cause.** A Sentinel points a replica at its own route to the new primary, and stores that in the replica's file. The restore selected
the replica's route only in memory. After a restart, the replica had an upstream that the observer did not know, and that no link step hit.

**Fix.** The restore also runs `CONFIG REWRITE`. **Cost.** One synced file write per replica and restore.

**Test.** `RedisRoundsTest.restoredRouteOutlastsARestartUnderSentinel`, which failed without the fix.
