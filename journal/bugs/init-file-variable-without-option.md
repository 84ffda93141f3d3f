# An `init_file`'s `SET GLOBAL` was refused if the variable has no option

**Found by** an independent tester (a model) of the connectors.

**Symptom.** `SET GLOBAL sql_safe_updates=1` on MySQL gave "is not an option of mysqld". So did `default_collation_for_utf8mb4`, and
`tx_isolation` on MariaDB. `log_bin_trust_function_creators` and a value of `64*1024*1024` were refused too.

**Cause.** [The conversion](server-files-of-0.2.0-refused.md) assumed an option of the same name.

**Fix.** The variables of MySQL and MariaDB were compared with their options. Aliases get their option's name, products of integers are
evaluated, and the session defaults without an option are accepted and not run. A `loose_` prefix for all of them was rejected, because MariaDB
takes `profiling` and `character_set_client` as abbreviations of other options.

**Cost.** None was measured. Other expressions and `DEFAULT` are still refused, with a remedy.

**Tests.** `MysqlInspectionTest.initFileMaySetVariablesWithoutAnOptionOfTheirName` and one case of `StartupSqlTest` failed without the fix.
