# The synchronous_commit of other databases and roles is not recorded

**Found by** a review of the code (a model).

**Symptom.** After `ALTER DATABASE shop SET synchronous_commit = off` on an existing cluster, no output of a trial shows that setting. A default of
lossmeter's own database or role is observed (`PostgresqlDialectTest.sessionDefaultIsObservedAndContradictsAStatedMode`).

**No wrong answer.** The verdict describes the load's own sessions. lossmeter cannot know which role an application uses, and a session can change its level
at any time. To test another level, give lossmeter's role that default.

**Failed attempt.** The rows of `pg_db_role_setting` were added to a server's observed settings. An independent tester (a model) of that change showed that
another role's default then made a new variant, so that an unrepaired cluster's pooled "no" also got a "yes". During a trial it gave `unplanned_database_fault`.
The change was undone.

**Test.** `PostgresqlDialectTest.commitLevelOfAnotherDatabaseLeavesTheObservedSettingsUnchanged` failed with that change.
