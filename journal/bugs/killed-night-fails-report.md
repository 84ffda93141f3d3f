# `report` refused a night that was killed before it had listed a recording

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a `kill -9` between a recording and the next rewrite of `campaign.json`, `report` exited with 4, also for a pool.

**Cause.** It accepted an unlisted recording only from a live coordinator, although it had counted it.

**Fix.** It accepts each recording that it has counted, whose trial is then pending. Any other is still refused, and `verify` still fails.

The same tester then showed that refusal for a returned recording that had replaced an invalid one. `report` now counts it too
(`attemptThatRanWithoutACoordinatorIsPendingUntilItsAgentsReply`).

**Cost.** None.

**Test.** `UnfinishedCampaignTest.recordingThatCampaignJsonOmitsIsCountedOrRefused`, which failed without the fix.
