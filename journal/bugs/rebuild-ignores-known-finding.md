# `--resume` ignored a known loss if the agents returned with empty disks

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** The state directory listed 397 lost writes of an interrupted campaign. After the loss of its directory and of the agent's,
`--resume` at its path started a new campaign.

**Cause.** A campaign without stored attempts counted as pruned, whatever its findings.

**Fix.** One with findings is selected at its own path or in an existing empty directory, so `--resume` refuses and names the loss.
A night that creates another directory still starts, because a refusal would repeat every night.

**Cost.** After `data --prune-all` and the deletion of such a campaign, the next run at its path must omit `--resume`.

**Test.** `CampaignRebuildTest.unlistedLossStartsNoNewCampaign`, which failed without the fix.
