# A mid-run backup of format 3 made its finished original pending

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** For a night of 0.2.0, `report night` answered "yes", and `report backup night` answered "not yet".

**Cause.** Since [an earlier fix](killed-copy-stays-pending.md), only a copy that is later by its generation ends a pending trial.
Format 3 has no generation.

**Fix.** In a stopped copy without a generation, a trial that is pending only for attempts that `campaign.json` omits is ended by a copy
that has counts for all of them. An invalid record does not suffice: it may stand for an attempt that its coordinator could not reach.

**Cost.** `report` reads such a copy's `campaign.json` once more.

**Test.** `CampaignRebuildTest.copyWithoutAGenerationIsPendingUntilAnotherCountsItsUnlistedAttempts`, which failed without the fix.
