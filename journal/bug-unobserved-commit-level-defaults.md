# The synchronous_commit of other databases and roles was not recorded

**Found by** a review of the code (a model).

**Symptom.** After `ALTER DATABASE shop SET synchronous_commit = off` on an existing cluster, no output of a trial showed that setting. A default of
lossmeter's own database or role was already observed (`PostgresqlDialectTest.sessionDefaultIsObservedAndContradictsAStatedMode`).

**Cause.** Only lossmeter's own sessions were asked for their values.

**Fix.** A server's observed settings include each such default from `pg_db_role_setting`, for example as `synchronous_commit in database shop`. The rerun had it in `result.json`.

**Limit.** The verdict still describes the load's own sessions. lossmeter cannot know which role an application uses, and a session can change its level at any time.
To test another level, give lossmeter's role that default.

**Cost.** One query per observation of a server.

**Test.** `PostgresqlDialectTest.commitLevelsOfOtherDatabasesAndRolesAreObserved` failed without the fix.
