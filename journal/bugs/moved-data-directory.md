# A former data directory's file hid the one that the server reads

Found by an independent tester (a model) of the connectors.

**Symptom.** A data directory was copied to a new disk, and the original `postgresql.conf` got `data_directory`. `ALTER SYSTEM` then set
`synchronous_commit = local` in the new directory. A trial read the empty `postgresql.auto.conf` in the old one, and gave `zero_loss`.

**Cause.** Any file beside `postgresql.conf` counted as the user's copy, which replaces the data directory's. So did `mysqld-auto.cnf`.

**Fix.** A file beside `PG_VERSION` or `mysql.ibd` is no copy if the stated data directory is on this machine, so that directory's file
runs. The tester's case is now observed as async and loses writes.

Either choice can be wrong: a stale file can lie outside a data directory, and the local directory can be another server's. So two
unlisted files are refused if the skipped one states a durability setting that the selected one lacks. Refusing every such pair was
rejected, because a machine with Debian's packages has a server at the path that production files name.

**Cost.** That refusal. Listing one file resolves it. An unreadable data directory rules out `zero_loss` despite a stale file.

**Tests.** `movedDataDirectoryReplacesTheFormerOne` in `ConfigurationInspectorTest` and `MysqlInspectionTest`, and
`ConfigurationInspectorTest.skippedAlterSystemFileMustNotSetDurability` failed without the fix.
