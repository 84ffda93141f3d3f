# A shared `faults` mapping overrode a profile's `fault.*` settings

**Found by:** a reading of the code (by a model).

**Symptom.** With `faults: [{type: kill-9, count: 3}]` and a profile with `settings: {fault.count: 4}`, the profile ran 3 rounds
without a warning. The manual says that a profile's settings override the shared ones.

**Cause.** `CampaignLoader` applied a fault's mapping last, whether it was shared or the profile's own.

**Fix.** The order is now shared settings, shared fault, the profile's settings, the profile's fault. A file that sets one name in both
the second and the third plans other trials than before.

**Test.** `CampaignLoaderTest.faultSettingsOfAProfileOverrideTheSharedFaults`.
