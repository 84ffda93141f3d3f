# Patroni's parameters overrode postgresql.auto.conf

Found by an independent tester (a model) of the connectors.

**Symptom.** With `synchronous_commit: "on"` in `patroni.yml` and `local` in `postgresql.auto.conf`, a trial ran `on`, gave
`zero_loss`, and listed `local` as a line that ran. A real cluster runs `local` and loses writes.

**Cause.** All server files became Patroni's `custom_conf`, which has the lowest precedence. Nothing compared the listed lines
with the servers. The same mistake had other forms: a later listed file overrode `postgresql.auto.conf`, a copy in the data
directory was not read, Patroni's defaults replaced lines such as `max_wal_senders`, and the report listed parameters that
Patroni discards.

**Fix.** The trial has the server's order: files, Patroni's parameters, `ALTER SYSTEM`, Patroni's command line. Each node's
`postgresql.auto.conf` includes a file outside the data directory, so that a rewind does not copy another node's values. A data
directory on this machine supplies `postgresql.auto.conf` and `postgresql.base.conf`. Only a line that nothing overrides is
listed, and set-up compares each with `pg_settings`. Standby names from `ALTER SYSTEM` are refused under `synchronous_mode`,
because Patroni and the server would then disagree about the synchronous standby.

**Cost.** Set-up resolves the files once more, in about a second.

**Tests.** `PatroniCasesTest` (`patroni-altered`), `ParameterCheckTest`, `ConfigurationInspectorTest`.
