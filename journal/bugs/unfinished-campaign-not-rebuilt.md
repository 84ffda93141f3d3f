# An unfinished campaign was not rebuilt from the agents

**Found by:** an independent tester (a model) of campaigns.

**Symptom.** After SIGTERM, or when one agent had missed a `--resume`, the loss of the output directory led to a new campaign without a
finished attempt's loss.

**Cause.** Every orderly stop marked the campaign as ended and deleted the agents' copies. The marker was an empty file, and any copy
of it counted, even one that a later coordinator had revoked elsewhere.

**Fix.** A `CampaignMarker` has a status and its coordinator's generation, and the latest copy counts. A campaign ends when no trial is
left, or at its deadline. After a signal, the agents keep its recordings and logs until it is resumed or `data --prune-all` runs.

**Test.** `CampaignRebuildTest.campaignThatASignalStoppedIsRebuilt` and `.agentThatMissedTheResumeDoesNotEndTheCampaign`.
