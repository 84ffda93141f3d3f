# A campaign charged an unplanned failover's loss to the planned fault

**Found by:** an independent tester (a model) of the verdicts' fixes.

**Symptom.** A trial lost 2,515 writes to its fault and 3,113 to a primary that was killed from outside, and the fault's row showed
5,628. With a clean first round, that round moved to the unplanned row instead, and the answer blamed the planned fault.

**Cause.** Whole attempts were assigned to rows, and the answer named each losing trial's fault.

**Fix.** An attempt with both kinds of rounds lists `row_parts`, and each row takes its part: counts, bounds, worst window and timings.
Both rows count the attempt. The answer names the rows.

**Invalid attempts.** Their losses at first stayed in the planned row, because the rule on unplanned events ran only with a final
read. It now also runs for a round's findings if they have a loss, and an invalid attempt has `row_parts` too. On real processes, a
replica was paused from outside in a losing round, and the coordinator was then killed: the loss moved to the unplanned row. Findings
that an earlier build published lack the reason, and stay in the planned row.

**Test.** `RoundCampaignTest.onlyTheRoundWithAnUnplannedFaultLeavesThePlannedRow` and
`.unplannedLossOfAnInvalidAttemptLeavesThePlannedRow`.
