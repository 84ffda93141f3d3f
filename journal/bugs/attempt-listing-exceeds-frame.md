# An agent with over 16 MiB of plans listed no attempts, so a rebuild omitted a loss

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** With about 2,000 stored attempts on an agent, `--resume` in an empty directory started a new campaign, without 724 lost writes.

**Cause.** A reply had to fit into one frame. The coordinator took the failed listing for an empty one.

**Fix.** Any reply may span several frames. An agent whose listing fails counts as unreachable when `--resume` selects its campaign.

**Cost.** The protocol changes for replies of 16 MiB or more. Both sides hold a whole reply in memory, so one over 2 GB still fails.
A rebuild then refuses or stays pending.

**Tests.** `RpcTest.deliversRepliesThatExceedAFrame` and `CampaignRebuildTest.unlistedLossStartsNoNewCampaign`. Both failed without the fix.
