# A Patroni capture dropped an overridden `synchronous_standby_names`

**Found by** an independent tester (a model) of the real servers.

**Symptom.** After `ALTER SYSTEM SET synchronous_standby_names = ''`, a strict leader lost an acknowledged write. Its capture got `yes`.

**Cause.** The parameter was dropped as Patroni's, whatever its source.

**Fix.** It is kept on any node where it overrides Patroni's file, so the files' refusal applies. A leader that awaits fewer standbys than the mode implies rules out a `yes`.

**Cost.** None.

**Test.** The PostgreSQL adapter's `CapturedFactsTest.standbyNamesThatOverridePatroniAreRefused`.
