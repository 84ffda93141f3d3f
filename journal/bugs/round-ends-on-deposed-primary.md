# The simulated truth missed the loss of a round whose primary stepped down after the read

**Found by** simulation seed 8,070,021, which also fails on c883fba3.

**How it showed.** A primary is partitioned and replaced. Its successor and the third node then die, and the links heal. The deposed primary
alone acknowledges 157 writes, until the manager fences it. The round's read of it lacks the successor's 493 acks, which the findings list as lost.
The simulated truth did not, so `FINDINGS_LIST_ONLY_TRUE_LOSS` failed.

**Cause.** The truth was wrong, and the count right. In virtual time, the only primary was scanned at 21,675 ms and lacked the 493 acks. It was fenced at
22,036 ms, about 300 ms after the read had ended. The truth took the round's end from the primaries at the start of the restore, at 22,054 ms. There were none,
so it found no write missing. The manual counts these writes: a deposed primary needs its successor's acks if the round ends on it, and an ack that a read
lacks stays lost, even if it returns.

**Fix.** If no primary remains at the restore, `GroundTruth` ends the round at its read, as it did for the final read and for a round without a restore.
The upper bound of such a round must now cover these writes too; before, any bound passed. No production code changed.

**Tests.** `GroundTruthTest.roundEndsAtItsReadIfNoPrimaryRemainsAtTheRestore` and the seed in `ShortSimulationTest`, which both failed before.
