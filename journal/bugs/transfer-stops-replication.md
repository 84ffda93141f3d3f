# The transfer workload's set-up stopped an existing cluster's replicas

**Found by** an independent tester (a model) of the connectors.

**Symptom.** With `sql_safe_updates=1` and `binlog_format=MIXED` on MariaDB, or `default_storage_engine=MyISAM` on MySQL, both appliers stopped
and stayed stopped.

**Cause.** The administrative session overrides both options, but the binary log carries neither. The replicas refused the accounts' `DELETE`
without `WHERE`, or created the table with another engine. The `setup` statements of `load.sql` ran in the same session.

**Fix.** The accounts' table names its engine, and set-up sends no `DELETE`. The user's statements run with the server's engine, and with its
`sql_safe_updates` unless rows are logged. The tester's cases are now `zero_loss`, and replication continues.

**Cost.** A `setup` statement that would have stopped the replicas fails on the primary. A table without `ENGINE` has the server's default.

**Test.** `ReplicaDefaultsTest` failed without the fix.
