# The timer of an ended pause ended a later one

An independent tester (a model) of the fault steps stopped the primary for 2 s, continued it after 200 ms, and stopped it again
without a duration. The primary resumed when the first timer fired, and the round was `no_failover` with a recorded pause of 12 s.

A `cont` step reset the process's count of stops, but the first step still subtracted its own. A stop now has nothing to revert on
a process that a `cont` step has continued since.

Test: `SupervisionTest.endOfAContinuedStopDoesNotContinueALaterOne`.
