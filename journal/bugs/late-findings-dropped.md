# A returning machine's findings were dropped

**Found by:** a reading of the code (by a model), and an independent tester (a model) of the operator's tools.

**Symptom.** An invalid attempt had lost 7 writes, and a machine that returned held 5 more from a later round. The campaign reported 7
and deleted that machine's files.

**Cause.** An attempt was reopened only if it had no finding at all. Reopening also replaced its reason, and could replace a fetched
recording with an invalid one.

**Fix.** `LateFindings` adds every missing finding to the invalid recording and keeps its reason. A recording that a controller
committed is never replaced because a second fetch failed.

**Test.** `UnfinishedCampaignTest.returningMachineAddsItsFindingsToAnInvalidAttempt`.
