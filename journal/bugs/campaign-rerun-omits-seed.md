# A campaign report's rerun command had no seed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** "Test the fix" and "Reproduce" drew other rounds than the losing trial, so they could give `zero_loss` without a working fix.

**Cause.** The command omits the settings that an older build did not record. A campaign stores its settings without the seed, so the
seed was omitted too.

**Fix.** The seed is always kept. **Cost.** None.

**Test.** `ReportFormatTest.rerunCommandOfACampaignHasTheSeedOfTheLosingAttempt`, which failed without the fix.
