# PostgreSQL and Redis data on a tmpfs ran on a disk

Found by an independent tester (a model) of the connectors.

**Symptom.** `dir /run/redis` and `data_directory = '/dev/shm/payments'` got `zero_loss` under `cluster-power-cut`.

**Cause.** Those paths were dropped as isolation, whatever their value. Only the MySQL adapter checked them.

**Fix.** All adapters share that check, which also covers Patroni's `data_dir`. It applies if commits wait for a replica and, on
Redis, there is an append-only file.

**Tests.** `ConfigurationInspectorTest.refusesAFileWithoutQuotingSecrets`, `RedisFilesTest.shouldRefuseALineByItsLocation`.
