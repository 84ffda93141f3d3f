# PostgreSQL, Patroni and Redis lines were dropped by their look

Found by an independent tester (a model) of the connectors, and by a reading of the journal (by a model).

**Symptom.** `--dry-run` accepted Redis's misspelt `master-auth`, `appendonly no # see /path`, and
`shared_preload_libraries = 'citus'`. An unknown key of `patroni.yml` was dropped, and one under `bootstrap.dcs` or `parameters`
was recorded with its value, which may be a secret.

**Cause.** A line was dropped if its name or value resembled a path or a secret. That rule suits `database.settings`, which it
refuses, but in a file it removed lines of unknown effect.

**Fix.** Each format lists the names that set only an identity or an outside resource, and only those are dropped. Any other
line runs, or is refused by name if it may reach outside the trial. Redis must also know a dropped name. Patroni gets an unknown
key only with a number or a switch, and no parameter that it would discard and log. Libraries that distribute writes are refused.

**Cost.** An unknown section or text in `patroni.yml` is refused even if Patroni ignores it.

**Tests.** `ConfigurationInspectorTest.refusesAFileWithoutQuotingSecrets` and `replacesOnlyWhatReachesOutsideTheTrial`,
`RedisFilesTest.shouldRefuseALineByItsLocation`.
