# An interruption after the last fault made `--resume` repeat the whole trial

**Found by:** a review of the code (by a model), and reproduced by an independent tester (a model) of the fleet.

**Symptom.** SIGINT arrived between the fault of round 3 of 3 and the end of the load. All rounds were `zero_loss`, the exit code was 5, and `--resume`
ran all three again.

**Cause.** An interrupted attempt never completed its trial, and one without remaining rounds had no continuation.

**Fix.** An interruption leaves a trial incomplete only while rounds remain. The rule that 90% must be conclusive still applies.

**Cost.** Such a trial may issue fewer writes than `load.writes`. Reports count the writes that were issued.

**Test.** `AttemptChainTest.interruptionCompletesATrialOnlyAfterItsLastRound`.
