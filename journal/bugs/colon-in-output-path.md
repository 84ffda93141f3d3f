# MySQL and MariaDB did not start under a path with a colon

Found by an independent tester (a model).

**Symptom.** `--output nights/2027-01-09T22:00:00` made every trial invalid.

**Cause.** Both servers read `TMPDIR` and `tmpdir` as colon-separated lists.

**Fix.** Under such a path both are `..`, relative to the data directory.

**Cost.** None.

**Test.** `MysqlServerSetupTest` failed for both servers without the fix.
