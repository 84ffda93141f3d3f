# The forecast counted trials that no night runs

**Found by:** an independent tester (a model) of the operator's tools, as a lead.

**Symptom.** A night that ran one of its two trials was told to expect a yes after 149 more nights instead of 298. Nights with one fixed
seed got a forecast too, although they add no evidence.

**Cause.** The forecast assumed that every planned trial runs, with a new seed.

**Fix.** It counts only started and pending trials, so a night that was stopped by hand now raises it. After a repeated seed, it
states that the nights need new seeds.

**Test.** `ProfileAnswerTest.forecastExpectsNoEvidenceFromTrialsThatANightSkipped` and `.forecastRequiresNewSeedsAfterARepeatedOne`.
