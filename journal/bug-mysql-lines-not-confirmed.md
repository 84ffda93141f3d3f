# A report could list a line of a my.cnf that did not run

**Found by** a check of the manual's promises (by a model).

**Symptom.** Only the replication variables were read from the running servers. `read_onl = 0`, `default_storage_eng = Aria`, and
`require_secure_transport = OFF` with `database.tls`, were listed as run, although lossmeter's own options overrode them.

**Fix.** An overridden option is recognized under its full name. Each node stores what `--help` makes of the user's options, and
set-up requires of each such variable that value, or an origin in the option file as the server itself reports it.

Comparing values alone refuses ordinary files. MySQL 9.6 ran a buffer pool of 300 MiB as 384 MiB in one instance instead of eight,
and both servers lowered `innodb_io_capacity` and `innodb_open_files`. The origin alone fails too: each server reported about ten
variables from the file as compiled in. Together they accepted files of about 500 options on both servers.

**Limit.** An option without a variable of its name, such as `master_retry_count`, and an alias of a character set, collation or
engine are confirmed only by the server's having started with them.

**Tests.** `UserVariablesTest`, `MysqlInspectionTest.overriddenLinesAreNotListedInAnySpelling`.
