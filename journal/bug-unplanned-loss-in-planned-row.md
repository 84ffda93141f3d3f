# A campaign charged an unplanned failover's loss to the planned fault

**Found by:** an independent tester (a model) of the verdicts' fixes.

**Symptom.** A trial lost 2,515 writes to its fault and 3,113 to a primary that was killed from outside, and the fault's row showed
5,628. With a clean first round, that round moved to the unplanned row instead, and the answer blamed the planned fault.

**Cause.** Whole attempts were assigned to rows, and the answer named each losing trial's fault.

**Fix.** An attempt with both kinds of rounds lists `row_parts`, and each row takes its part: counts, bounds, worst window and timings.
Both rows count the attempt. The answer names the rows. The findings of an invalid attempt do not record unplanned faults, so they stay
in the planned row, and the answer is still "no". This is the open issue `unplanned-loss-of-invalid-attempt`, which
`RoundCampaignTest.unplannedLossOfAnInvalidAttemptLeavesThePlannedRow` reproduces.

**Test.** `RoundCampaignTest.onlyTheRoundWithAnUnplannedFaultLeavesThePlannedRow`.
