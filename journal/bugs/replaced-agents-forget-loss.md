# Replacing the agents removed an earlier loss

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** A campaign lost writes. Its agents were reinstalled, or replaced one at a time, and the next campaign of the same system answered `yes`,
although the state directory still listed the loss.

**Cause.** `EarlierCampaigns` used the state directory's manifest only while an agent knew the campaign or was silent, and no campaign passed a
finding on to new agents.

**Fix.** The findings of every manifest in the state directory count, in every command that gives an answer. A campaign copies its agents' manifests with a
finding to the agents and the state directory that lack them. See [Findings across campaigns](../findings-across-campaigns.md).

**Cost.** `report` on a clean night no longer repeats its `yes` once a later night of the same account has lost writes on that system. A new agent
receives each such manifest once.

**Test.** `EarlierFindingsTest.lossCountsAgainstEarlierAndLaterCampaignsUntilEveryManifestIsDeleted` and
`campaignCopiesAKnownLossToNewAgentsAndItsStateDirectory`.
