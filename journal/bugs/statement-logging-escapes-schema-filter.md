# A database filter was judged as if rows were logged

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** With `binlog_do_db=shop` and `MIXED`, a session without that default database lost 55 of 55 writes to `shop`, and the answer was `yes`.

**Cause.** A statement is filtered by its session's default database. The check applied the rules for rows to every format.

**Fix.** A `*_do_db` or `*_ignore_db` filter on any node rules out a `yes` unless every node logs rows. Trials still run, because an application that selects its schema is unaffected.

**Test.** `CapturedFactsTest.databaseFilterNeedsRowLogging`.
