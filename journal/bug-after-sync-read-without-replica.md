# The read of a MariaDB primary without a replica times out under `AFTER_SYNC`

**Found by** trials of a file without `log_slave_updates` (by a model).

**Symptom.** No replica connects to the new primary, whose commits wait for one. The round's read times out, so the round is
unresolved and rules out "yes".

**Cause.** `SHOW BINARY LOGS` does not return within the reader's 20 s once two commit groups are in the log. The likely reason is
that the second group holds the log's lock while the first waits for a replica.

**Status.** Open, as `after-sync-read-without-replica`.

**Test.** `MysqlRoundsTest.readsANewPrimaryWithoutAReplicaUnderAfterSync` expects the failure.
