# `--resume` refused after a start on a full output volume

**Found by:** an independent tester (a model) of campaigns.

**Symptom.** The campaign exited with 1 and advised `--resume`, which then said that the directory was not empty.

**Cause.** The failed write left `identity.json.tmp`, and the check for an empty directory ignored only the lock file.

**Fix.** It ignores both.

**Test.** `LocalCampaignTest.resumesAfterAStartThatCouldNotWriteItsFirstFile`.
