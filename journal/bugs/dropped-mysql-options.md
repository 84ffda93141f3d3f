# Lines of a my.cnf were dropped, and the trial said `zero_loss`

**Found by** an independent tester (a model) of the MySQL adapter. A reading of the code (by a model) added the last three rows.

| Line | Cause |
|---|---|
| `replicate-ignore-db = :payments` | The channel's prefix was taken for a part of the schema's name |
| `main.replicate_ignore_db = payments` | Every name with a dot was dropped |
| `[mysqld_3306]`, `[mariadb_shop]` | The pattern of instance groups lacked these forms |
| `SET GLOBAL replicate_ignore_db` in `init_file` | The list of forbidden words lacked it |
| `replicate_wild_ignore_table = PAYMENTS.%` | Names were always compared with their case |
| `binlog-ign = payments`, `debug-no-sync` | Whatever resembled a reserved name was dropped |
| `[mysqld_3306]` with `group_suffix: "3306"` | Any group that ended in the suffix passed, although the server reads none |
| `loose-sync_relay_logs = 1` | The report listed as run what the server ignores |

**Cause.** Each check listed what is dangerous, and dropped the rest.

**Fix.** Each now lists what is harmless. `IsolatedOptions` names the options that may be dropped, `StartupSql` the statements,
and `OptionFiles` the groups of other programs. Any other option runs, or is refused by name. Filters are evaluated under their
full names, per channel, and with each server's rule for case. On MariaDB 10.11 a wildcard ignored case even with
`lower_case_table_names=0`; on MySQL 9.6 only with 1. The report marks a line that the server ignores.

A check of the manual's promises (by a model) found that `SELECT`, `DO`, `CREATE TABLE` and `INSERT` were still dropped, although a
function or trigger can change any setting. They are now refused, as is a function call or table in a `SET` or in an update of the
instrumentation, and an assignment after `SET ROLE`. A reported refusal of `sql_error_log_filename` did not repeat: it is dropped.

The first lists refused the ordinary `plugin-feedback = OFF` and a session's `max_execution_time`. Both are dropped again.

That also refused an audit `INSERT` in `init_connect` and a warm-up `SELECT`, which 0.2.0 ran. Both are dropped again, unless they call a
function other than common built-in ones, write to the schema `mysql` or create a file. Five cases of `StartupSqlTest` failed before that.
A trigger or view that changes a global variable is a run-time setting, like one on any application's table: no file shows it.

An `INSERT` in `init_file` stays refused. A `read_only` MySQL 9.6 replica ran it at its start, and the primary's same row then stopped the
applier with error 1062, while the receiver kept running.

**Cost.** Start-up SQL that sets any global variable is refused. A second file states the option and empties `init_file`.

**Tests.** `MysqlInspectionTest`, `StartupSqlTest`, `ReplicationFiltersTest`.
