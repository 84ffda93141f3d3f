# The restore timed out on a replica that was catching up

**Found by** a developer (a model), from [a lead](mariadb-restore-socket-error.md).

**Symptom.** MariaDB's appliers, slowed by `binlog_commit_wait_usec=50000`, got a burst of about 1,800 writes and then 10 per second. The
trial ended with `restore_failed` after 1 of 2 rounds.

**Cause.** The rewind waited 60 s for the applier, and the controller about 2 minutes for the restore, whatever the progress.

**Fix.** The rewind waits while the applier advances. For every database, the controller renews its timeout while some replica's backlog
shrinks. The same trial had two `zero_loss` rounds.

**Cost.** Such a restore lasts longer, and the load continues meanwhile.

**Unchanged.** A replica that applies less than the steady load never returns to healthy replication, which is what `restore_failed` says.

**Test.** `RoundsTest.restoreAwaitsOnlyAReplicaWhoseLagShrinks` failed without the fix. Only the real trial covers the rewind's wait.

## The renewals ran into the attempt's deadline

**Found by** an independent tester (a model) of that fix. A backlog that needed over 12 minutes made the trial `invalid` after 814 s, without
the counts of its finished round. Before the fix, it was `restore_failed` with those counts.

**Fix.** The timeout is renewed only during the restore's first 6 minutes, and the deadline of an attempt with several rounds includes them.

**Cost.** The coordinator abandons such an attempt 6 minutes later if it hangs.

**Tests.** `RoundsTest.restoreOfALongBacklogFailsBeforeTheAttemptsDeadline` and `AttemptDeadlineTest.coversTheExtensionOfARestore` failed without it.
