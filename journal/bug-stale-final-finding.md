# A final finding had a reason that the result gives to no round

**Found by** the trial simulation: seed 8,429,778, and campaign seed 164,069. Open: `stale-final-finding`.

**Symptom.** The controller was paused twice and moved, while a replica was stopped after the first restore. Round 1's final finding had `restore_failed`, but
the result has a `zero_loss` round 1 and an inconclusive round 2. The counts and bounds agree, and nothing was lost.

**Cause.** Not established. Probably the replaced controller published the finding, and its successor recorded a further round.

**Not tried,** for lack of time: any fix, or a run on real processes.

**Test.** `ShortSimulationTest.finalFindingOfAReplacedControllerHasTheReasonsOfTheResult` is an expected failure.
