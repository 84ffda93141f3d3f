# A failed machine before the first fault was reported as a degraded database

**Found by** CI, where `ServerPowerCutTest.exitOfAVolumeIsAHarnessFailure` gave `inconclusive` instead of `invalid` at a load average of 48.

**Symptom.** The FUSE process of a replica was killed during the load. The trial withheld its fault and blamed the database (`unplanned_database_fault`). In a campaign, such an attempt
counts as degraded, which marks its machines as slow. No count was wrong.

**Cause.** The controller ends an attempt for a failed machine after a periodic poll, which comes every 10 s, and after an early end of the rounds. A first round whose fault is withheld is no
early end, so the result depended on whether a poll fell between the failure and the end of the load. With a set-up of 4 s one always did in that test, and with one of 10 s none did.

**Fix.** The controller also checks the known failures when the rounds end without a fault. The check of replication that withheld the fault has just polled every machine.

**Test.** `MachineFailureTest.failedMachineThatDegradesTheFirstRoundEndsTheAttempt`, for a failed volume, a full disk and a restarted agent.
