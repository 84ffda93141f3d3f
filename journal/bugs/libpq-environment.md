# The user's client variables broke started PostgreSQL servers

**Found by** an independent tester (a model) of the connectors.

**Symptom.** With `PGPASSWORD`, `PGDATABASE` or `PGSSLMODE` exported, every PostgreSQL trial without Patroni was `harness_failed`.
By the code, `PGHOSTADDR` would also have sent the standbys' connections to the user's own host; that was not run.

**Cause.** `psql`, `pg_basebackup`, `pg_rewind` and the WAL receiver inherited the agent's environment.

**Fix.** No server or server program inherits a variable that starts with `PG`, `MYSQL_` or `MARIADB_`. Hooks still do.

**Cost.** None.

**Test.** `ServerEnvironmentTest`, which failed without the fix. The tester's script passes.
