# The restore timed out on a replica that was catching up

**Found by** a developer (a model), from [a lead](bug-mariadb-restore-socket-error.md).

**Symptom.** MariaDB's appliers, slowed by `binlog_commit_wait_usec=50000`, got a burst of about 1,800 writes and then 10 per second. The
trial ended with `restore_failed` after 1 of 2 rounds.

**Cause.** The rewind waited 60 s for the applier, and the controller about 2 minutes for the restore, whatever the progress.

**Fix.** The rewind waits while the applier advances. For every database, the controller renews its timeout while some replica's backlog
shrinks. The same trial had two `zero_loss` rounds.

**Cost.** Such a restore lasts as long as its backlog, and the load continues meanwhile.

**Unchanged.** A replica that applies less than the steady load never returns to healthy replication, which is what `restore_failed` says.

**Test.** `RoundsTest.restoreAwaitsOnlyAReplicaWhoseLagShrinks` failed without the fix. Only the real trial covers the rewind's wait.
