# An error about an include showed the password of a URL

**Found by** an independent tester (a model) of the connectors.

**Symptom.** For `include https://app:PASSWORD@host/a.conf` in `redis.conf`, the message printed the whole path. PostgreSQL's includes did the same, and MySQL's share Redis's code.

**Cause.** The messages quoted the path that they could not read.

**Fix.** They mask everything after a scheme or a user name.

**Tests.** Two cases each of `RedisFilesTest.shouldRefuseALineByItsLocation` and `ConfigurationInspectorTest.refusesAFileWithoutQuotingSecrets` failed without the fix.
`MysqlInspectionTest.unusableFileIsRefusedWithoutStartingAServer` has two more.
