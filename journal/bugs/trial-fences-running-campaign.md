# A trial on one idle machine stopped a running campaign

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** `trial` was admitted on an agent that had no attempt at that moment. Its claim fenced the campaign's coordinator, which
exited with 1.

**Cause.** Another run was detected only by its active attempts.

**Fix.** Heartbeats renew a claim that names the run, and a run of another ID is refused if it sees one renewed. A coordinator releases
its claims when it exits. After one was killed, the next run waits up to 10 s. Only a `--resume` of the same campaign fences a live
coordinator.

**Test.** `InventoryCampaignTest.refusesTrialOnAnIdleAgentOfARunningCampaign`.
