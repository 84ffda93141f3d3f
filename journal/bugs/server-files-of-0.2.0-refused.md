# Ordinary server files that 0.2.0 accepted were refused

Found by a comparison of the manuals (by a model). A developer (a model) reproduced the refusals.

**Cause.** 0.2.0 dropped nearly all start-up SQL and every unknown Patroni key. The lists that replaced that rule were too short.

| Input | Treatment |
|---|---|
| `SET GLOBAL` of a literal in `init_file` | Becomes an option after all files and `mysqld-auto.cnf`, so it is isolated, listed and confirmed like any other. Replication and durability variables stay refused, because replication can start before that file runs |
| `CREATE DATABASE` or `TABLE` with `IF NOT EXISTS`, `sys.ps_setup_*` of consumers and instruments, and further session limits | Accepted like account statements, and not run |
| A Patroni key that is named like an isolated PostgreSQL parameter, such as `postgresql.cluster_name` | Dropped as isolation |
| A misplaced Patroni section of numbers, switches and known keywords | Passed to Patroni where it stands, and not listed |

**Cost.** None was measured.

**Tests.** `MysqlInspectionTest.globalAssignmentsOfTheInitFileOverrideTheOptions`, one case of `StartupSqlTest`, and
`ConfigurationInspectorTest.acceptsMisplacedPatroniKeysWithoutListingThem` failed without the fix.

## Refusals that remain

**An `INSERT` in `init_file`.** Two hand-started MySQL 9.6 servers had an audit table with an automatic key. After both restarted, the
replica's applier stopped at a duplicate key. Semi-sync then confirmed 3 writes, and the replica applied none. A trial has no such table, so
it can neither run the statement nor tell whether keys collide. Dropping it can give a false `zero_loss`.

Stored procedures and other unknown text in `patroni.yml` can run any code. [Other refusals](trial-repaired-replication.md)
stand for clusters that a trial would repair. The changelog has each upgrade step.
