# A report could list a line of a my.cnf that did not run

**Found by** a check of the manual's promises (by a model).

**Symptom.** Only the replication variables were read from the running servers. `read_onl = 0`, `default_storage_eng = Aria`, and
`require_secure_transport = OFF` with `database.tls`, were listed as run, although lossmeter's own options overrode them.

**Fix.** An overridden option is recognized under its full name. Each node stores what `--help` makes of the user's options, and
set-up requires of each such variable that value, or an origin in the option file as the server itself reports it.

Comparing values alone refuses ordinary files. MySQL 9.6 ran a buffer pool of 300 MiB as 384 MiB in one instance instead of eight,
and both servers lowered `innodb_io_capacity` and `innodb_open_files`. The origin alone fails too: each server reported about ten
variables from the file as compiled in. Together they accepted files of about 500 options on both servers.

Character sets, collations and engines were at first exempt, because the server resolves their aliases. Their values are now compared
after resolving those; `UserVariablesTest` failed on both servers without that.

An option without a variable of its name, such as `memlock`, is confirmed by the server's start. The server reads only the generated file,
and exits for an option that it does not know, unless that is `loose` and so marked as ignored. Its new data directory has no persisted
variables. We listed these options of MySQL 9.6 and MariaDB 10.11, and only `master_retry_count` belongs to something that set-up
configures later. The test shows that MySQL's channel has it. MariaDB 10.11 was not checked for that.

**Tests.** `UserVariablesTest`, `MysqlInspectionTest.overriddenLinesAreNotListedInAnySpelling`.
