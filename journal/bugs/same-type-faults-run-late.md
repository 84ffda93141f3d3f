# A second fault of one type ran only after all repeats

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** With two `one-way-partition` entries and `repeats: 3`, the second ran as trials 7 to 9, so a deadline could leave it
without evidence.

**Cause.** The plan counted repeats by the fault's type.

**Fix.** It counts them by the trial's settings, as the report's rows do.

**Test.** `CampaignPlanTest.faultsOfOneTypeAreSeparateRows`.
