# A short pause of an agent erased a recorded missed failover

**Found by:** an independent tester (a model) of the [repeated operations](../repeat-instead-of-excuse.md), which caused it. No release had it.

**Symptom.** An agent paused for 2.5 s just after `failover.deadline` had expired. The hung manager resumed 28 s later, the round was read, and the answer was "yes".

**Cause.** The silence gave the failover a new deadline, and the read then dropped the expiry as only late, because no machine had failed.

**Fix.** An expiry now stays unless the controller records that a single primary appeared before any silence, pause, takeover or failure of the harness.

**Cost.** A failover that was only a little late is unresolved if the harness was disturbed between the deadline and the promotion.

**Test.** `RecordedFindingsTest.failoverAfterTheDeadlineIsOnlyLateWithoutADisturbanceInBetween`.
