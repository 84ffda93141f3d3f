# Every capture of Redis 6.2 was refused

**Found by** an independent tester (a model) of the real servers.

**Symptom.** The trial's server rejected the captured line `watchdog-period 0`.

**Cause.** Redis 6 accepts that parameter only in `CONFIG SET`.

**Fix.** It is omitted. It only logs a stack trace.

**Cost.** None.

**Test.** The Redis adapter's `CapturedFactsTest.parameterThatRedis6AcceptsOnlyAtRunTimeIsOmitted`.
