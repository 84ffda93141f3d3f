# `analyze` and `writes` refused the attempt of a killed coordinator

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** `status` showed about 600 lost writes in an attempt, and both commands said that its directory "holds no recording". For a killed
`trial`, no command showed the loss.

**Cause.** Only campaigns' commands read an attempt's segments.

**Fix.** Without a recording, both commands judge the segments as an invalid attempt.

**Test.** `EarlierFindingsTest.killedCampaignsLossCountsAgainstACampaignWithoutAnInventory`.
