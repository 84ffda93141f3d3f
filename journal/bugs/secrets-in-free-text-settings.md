# Secrets in PostgreSQL, Patroni and Redis files

Suspected by a reading of the journal (by a model).

**Checked.** Marker passwords in the accounts, connection strings, extension parameters and renamed commands of `redis.conf`,
`sentinel.conf`, `postgresql.conf` and `patroni.yml` appeared in no output or file of their trials. Neither did an existing
cluster's password when PostgreSQL or Redis refused the login.

**Found.** An unknown key of `patroni.yml` was recorded with its value; see [its fix](unrecognized-server-lines-dropped.md).
The free-text parameters that still run, such as `log_line_prefix`, are labels and are recorded as written.
