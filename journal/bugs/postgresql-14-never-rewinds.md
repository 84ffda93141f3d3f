# Every restore of PostgreSQL 14 copied the whole primary

**Found by:** an independent tester (a model) of the servers.

**Symptom.** `pg_rewind: unrecognized option '--config-file=...'` in each restore, which then fell back to `pg_basebackup`. The verdicts were right, but a restore grew with the table.

**Cause.** `pg_rewind` has that option from version 15. The test of the oldest version checked only the verdicts, which the fallback kept right.

**Fix.** Earlier versions do not get the option. `pg_rewind` would read the file only for a crash recovery, and the node has just been stopped cleanly.

**Cost.** One `postgres -C` for each rewind.

**Test.** `ServerVersionTest.oldestVersionRunsTwoRounds`.
