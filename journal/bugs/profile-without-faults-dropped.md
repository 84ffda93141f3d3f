# A profile with `faults: []` was dropped silently

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** The campaign ran without that profile. If it was a control, the others could get "yes" without it.

**Cause.** Only a campaign without any trial was refused.

**Fix.** A profile without a trial is refused by name.

**Test.** `CampaignLoaderTest.refusesProfileWithoutFaults`.
