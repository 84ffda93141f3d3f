# A round ends on a deposed primary that is about to step down (open)

**Found by** simulation seed 8,070,021, which also fails on c883fba3. It has not been reproduced on real processes.

**Symptom.** A primary is partitioned and replaced. Its successor and the third node then die, and the links heal. The deposed primary serves alone for
about 3 s, until the manager fences it. The round's read of it lacks the successor's 493 acks, which the findings list as lost. The simulated truth
does not, so `FINDINGS_LIST_ONLY_TRUE_LOSS` fails.

**Cause.** Not established. The manual says that a deposed primary needs its successor's acks if the round ends on it, so the truth may be wrong.
But the successor still holds those writes, and the read may have overlapped the start of an election. No fix has been tried.

**Test.** `ShortSimulationTest.roundThatEndsOnADeposedPrimaryListsOnlyTrueLoss`, an expected failure.
