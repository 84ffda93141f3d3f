# `report` sometimes refused a running campaign

**Found by:** an independent tester (a model) of the campaign fixes.

**Symptom.** It exited with 4 between the arrival of a recording and the next rewrite of `campaign.json`.

**Cause.** Verification takes every unlisted recording for a mismatch.

**Fix.** While a coordinator holds the directory's lock, `report` counts such a recording, as `status` does. Its trial is `pending`.
`verify` still fails.

**Test.** `UnfinishedCampaignTest.recordingThatCampaignJsonOmitsIsCountedOrRefused`.
