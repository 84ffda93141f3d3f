# An unplanned failover's loss was charged to a finished round

**Found by** an independent tester (a model) of the verdicts.

**How it showed.** Round 1 of `graceful-shutdown` ended with bounds of 0 to 0. The new primary was then killed from outside, which ended the rounds.
Round 1 became a loss of 1,947 writes of the planned fault, without any reason.

**Cause.** The last recorded round got every later write, but only the unplanned events up to its read.

**Fix.** If a promotion, an unplanned fault or a gap in the observations follows the last read under load, the later writes form a round without
steps (`TrailingRound`). It gets the loss and `unplanned_database_fault`, and has no offsets. Adding only the reason to the finished round was
rejected, because that would still change its result. Without such an event, a late loss stays with the finished round, whose fault is then its only known cause.

**Cost.** `result.json` can list one more round than `observations.rounds`.

**Why the checks missed it.** The simulation required a round's bounds to cover its loss, but not that a round counts only its own.
`ROUND_COUNTS_ONLY_ITS_LOSS` does.

**Tests.** `TrailingRoundTest` and `DirectedSimulationTest.failoverBetweenRoundsHasARoundOfItsOwn`.
