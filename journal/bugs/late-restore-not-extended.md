# A restore got no extension after 20 minutes of load

**Found by** a review of the code (a model), and reproduced in virtual time.

**Symptom.** After 25 minutes of load, a replica that needed 10 minutes to catch up gave `restore_failed` after 7. After 19 minutes it would have got 11.
The message of a renewed restore named only its last period, as in "within 132752ms".

**Cause.** The timeout is 2 minutes plus a fifth of the load so far, but [renewals](restore-abandons-slow-replica.md) ended 6 minutes after the
restore's start. A round after 55 minutes thus had 13 minutes, whatever its progress.

**Fix.** A shrinking backlog adds up to 6 minutes to the first timeout, and the message states the total in whole seconds.

The coordinator had added those 6 minutes to the deadline of every attempt with several rounds. It now adds them only for a round whose restore
the controller has extended, so an attempt that hangs elsewhere ends as in 0.2.0.

**Cost.** A restore that makes progress and still fails can take up to 6 minutes longer. No real trial of that length was run.

**Tests.** `RoundsTest.lateRestoreAlsoAwaitsAReplicaWhoseLagShrinks` and `failureOfARenewedRestoreStatesItsWholeDuration` failed without the fix.
`AttemptDeadlineTest.coversTheExtensionOfARestore` and `AttemptPollTest.onlyAnExtendedRestorePostponesTheDeadline` cover the deadline.
