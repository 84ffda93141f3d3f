# A valid failover.deadline was refused

Found by an independent tester (a model).

**Symptom.** With `ttl: 6` in `patroni.yml`, `failover.deadline=20s` was refused as not above a detection timeout of 30s.

**Cause.** The settings are read before and after the files are inspected. The first pass compared the deadline with the
vendor's default, for Sentinel too.

**Fix.** With `database.configuration`, only the second pass compares them. **Cost.** None.

**Test.** `ConfigurationInspectorTest.comparesTheDeadlineWithTheTtlOfTheFile`, which failed without the fix.
