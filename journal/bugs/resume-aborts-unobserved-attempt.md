# `--resume` stopped a pending attempt in mid-round

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** A [partitioned coordinator](partitioned-coordinator-replaces-attempt.md) got SIGTERM, and `--resume` followed while its
attempt still ran. A rerun replaced the attempt, and the answer was "yes". After SIGKILL instead, the same attempt lost 549 writes.

**Cause.** The first coordinator had written an invalid result, and recovery stopped every active attempt that had a result.

**Fix.** An unobserved attempt is adopted unless a majority of its ledger's machines has stopped it. If it outlives that adoption too, it
stays pending. Unlimited adoptions would never end on an agent that refuses to stop it.

**Same mistake elsewhere.** The interruption that never reached such an attempt also masked the abort that its controller stored later.
An abort without an excusing cause now replaces it.

**Cost.** `--resume` waits for the attempt, as it does after SIGKILL.

**Tests.** `UnfinishedCampaignTest.resumeAdoptsAPendingAttemptThatStillRuns` and `abortOfAPendingAttemptReplacesItsInterruption`. No test
covers an attempt that outlives the adoption.
