# An attempt that no agent knew waited for its deadline

**Found by:** an independent tester (a model) of campaigns.

**Symptom.** After the only agent restarted with an empty disk, the rerun began 11 minutes later.

**Cause.** An attempt counted as stopped only if some agent returned a status for it.

**Fix.** It also ends when an agent denies having it, and all others do so or are lost.

**Test.** `InventoryCampaignTest.rerunsAttemptThatNoAgentKnowsWithoutAwaitingItsDeadline`.
