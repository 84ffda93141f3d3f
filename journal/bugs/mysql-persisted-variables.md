# `SET PERSIST` was ignored

**Found by** an independent tester (a model), as a lead.

**Symptom.** A `mysqld-auto.cnf` in the file's data directory switched semi-sync off, and the trial was planned with it on.

**Cause.** `--print-defaults` omits that file.

**Fix.** It is read from the data directory on this machine, or beside a listed file, and overrides the files unless
`persisted_globals_load` is off. A file that MySQL 9.6 wrote, with a semi-sync timeout of 700 ms, gave `loss`.

A second tester (a model) got a false `zero_loss` as a user who could not enter the data directory. A refusal
stopped ordinary users, so the trial now runs and records the file as unread, [as for PostgreSQL](postgresql-ordinary-files.md).
As `nobody`, a safe file was inconclusive, and `zero_loss` with an empty `mysqld-auto.cnf` beside it. An unlisted file that overrides
an option in which the nodes differ is refused.

**Cost.** `zero_loss` needs a copy or an empty file, because nothing that such a user can read tells the two cases apart.

**Tests.** `MysqlInspectionTest`: `persistedVariablesOverrideTheFiles`, `unreadablePersistedVariablesNeedAListedCopy`,
`unlistedPersistedVariablesDoNotHideADifferenceBetweenNodes`.
