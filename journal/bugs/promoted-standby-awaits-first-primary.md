# The last standby waited for the dead primary after its promotion

**Found by** CI, in `PostgresqlCasesTest` under a load average of 32.

**Symptom.** With `synchronous_standby_names = 'db2'` in a shared file, a trial was inconclusive: "database-3 was promoted but acknowledged no write".

**Cause.** A name that belongs to no node went to the next node, which for `database-3` is `database-1`, the killed primary. The standbys usually tie, and `database-2` wins.
`database-3` wins if it has received more WAL before the stall. In the user's cluster, it would wait for `db2`, which is alive.

**Fix.** The first node comes last among the unnamed standbys.

**Cost.** In a later round, a promoted `database-3` acknowledges nothing if `database-2` is dead, instead of if `database-1` is.

**Tests.** Two rows of `StandbyNamesTest.translatesTheUsersNames` failed without the fix. A real trial that stalls only the link to `database-2` promotes `database-3`.
It was inconclusive on 779ac274, and has `zero_loss` with the fix.
