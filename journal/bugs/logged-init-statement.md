# An account statement in init_file was dropped although it stops replication

Found by a developer (a model), while checking which start-up SQL can be accepted.

**Symptom.** A hand-started MariaDB 10.11 replica restarted with `ALTER USER` in its `init_file`. Under `gtid_strict_mode`, its applier
stopped at an out-of-order GTID, and lacked 3 writes that semi-sync had confirmed. Without that mode it applied them. lossmeter accepted
such files and dropped the statement, so a trial measured a working cluster.

**Cause.** Account statements counted as isolation, but a replica logs them despite `read_only`.

**Fix.** Under `gtid_strict_mode`, a logged statement in `init_file` is refused by its number.

**Cost.** Nodes with distinct values of `gtid_domain_id` are refused too. They need an empty `init_file` in a second file.

**Test.** `MysqlInspectionTest.loggedInitStatementIsRefusedUnderStrictGtids` failed without the fix.
