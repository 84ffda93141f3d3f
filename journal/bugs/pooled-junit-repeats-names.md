# A pooled junit.xml repeated its test names

**Found by** an independent tester (a model) of pooling.

**Symptom.** A clean night's trial and a losing night's had the same class and name. A CI tool that keeps one result per name could
hide the failure.

**Cause.** The name was the trial's ID, which is unique only within its campaign.

**Fix.** With several campaigns, the name is `TRIAL of CAMPAIGN`. A single campaign's names are unchanged.

**Test.** `CampaignPoolTest.namesEachNightsTrialUniquelyInJUnit` failed without the fix.
