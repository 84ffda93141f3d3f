# A later disappearance changed an earlier round's bounds

**Found by** the campaign simulation: seeds 40,002,164 and 40,004,209 broke `RUNNING_FINDINGS_AGREE_WITH_HISTORY`, and 41,003,164 broke `KEPT_ROUND_AGREES_WITH_RESULT`.

**Symptom.** `status` showed round 1 with bounds of 205 to 205, and the result had 205 to 325. A kept round differed from the result likewise.

**Cause.** A restarted primary was verified by its own rows in a linear log. The proof used the rows that were present at the trial's end, and these
disappeared in round 3.

**A wrong guess.** The first fix took the withdrawn proof for right, as the simulation did, and had the running checker judge all rounds again when a row
disappears. That stays, because its window omits the writes that an earlier round lost, and so took an undecided read for an anomaly. It cannot help a kept round.

**Fix.** The proof uses the rows at its own round's read, which no later failover changes. `KEPT_ROUND_AGREES_WITH_RESULT` lost its exception for such rounds.

**Tests.** `PrimaryRulesTest.proofFromALinearLogStandsIfALaterRoundLosesItsRows` and `RunningFindingsTest.rowOfTheFirstRoundThatDisappearsMuchLaterIsLostThen`.
