# SIGINT during one missed poll discarded every finished round

**Found by:** an independent tester (a model) of the fleet.

**Symptom.** The trial's machine paused for 12 s in round 4 of 6, and the coordinator got SIGINT. The attempt ended without its grace period and
kept no round.

**Cause.** Only the controller's agent reports that the fault has begun, and the coordinator read only the current poll. Without that reply, it took
the attempt for one before its fault, and did not ask the ledger for its majority.

**Fix.** The coordinator remembers that any poll has shown a fault or a segment. The deadline, the move away from a slow machine, a nearly full
disk and the first loss of `--until-answer` cancel an attempt through the same code.

**Cost.** After a signal, an attempt whose machine is silent uses its grace period.

**Test.** `FailedCollectionTest.interruptionWaitsForAnAttemptWhoseAgentMissesAPoll`.
