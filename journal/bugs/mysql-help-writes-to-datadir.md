# The inspection wrote to a user's MySQL data directory

Found by a reading of the code (by a model), and reproduced by a developer (a model) with MySQL 9.6. [An earlier fix](unlocated-data-directory.md) caused it.

**Symptom.** With a relative or missing `datadir`, the inspection changed that directory's modification time.

**Cause.** `mysqld --help` resolved the directory, and it creates and deletes a file there to test case sensitivity.

**Fix.** Every call has `--datadir=/nonexistent`. The program resolves only `basedir`, and lossmeter appends the relative `datadir`,
or `data`. For a program installed under `/usr`, the default is `/var/lib/mysql`; no such MySQL was available to run.

**Cost.** One more call of `mysqld --help` without a `datadir`. A custom build's other default is not found, which is part of
`unlocated-data-directory`.

**Test.** Both cases of `MysqlInspectionTest.findsPersistedVariablesWithoutAnAbsoluteDataDirectory` failed on the modification time without the fix.
