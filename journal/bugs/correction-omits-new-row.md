# `verify` named only the row that a corrected loss had left

**Found by:** an independent tester (a model) of the operator's tools, as a lead.

**Symptom.** When today's rules moved an old campaign's loss to the unplanned row, `verify` listed only the planned row's decrease.

**Cause.** It compared only the published rows.

**Fix.** It also lists the rows that are new.

**Test.** `VerificationTest.namesTheRowToWhichACorrectionMovesALoss`.
