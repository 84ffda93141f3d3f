# A capture ignored unlogged tables and login triggers

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** An unlogged table lost 55 of 55 rows at a promotion. A login trigger that set `synchronous_commit = local` lost 50. Both clusters got a `yes`.

**Cause.** The capture connected only to the database `postgres`, and these catalogs are per database.

**Fix.** `DatabaseContents` reads each database of the primary. Either object rules out a `yes`, as a role with weaker commits does, and so does a database that refuses the account. The cost is that a cluster with a deliberate unlogged table or an auditing trigger gets no `yes`: a capture cannot tell which writes matter, or what a function does.

**Test.** `PostgresqlCaptureTest.contentsOfADatabaseThatLoseWritesRuleOutAYes`.

**Later.** A second tester (a model) found that the first fix skipped an application's database with `IS_TEMPLATE`, and that a database with a connection limit of 0 failed the whole capture. Only `template1` is skipped now, and any error of the server counts as a refusal.
