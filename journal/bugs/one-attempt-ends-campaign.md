# One attempt's exception ended the campaign

**Found by:** a review of the code (by a model).

**Symptom.** If `processes.json` or `round-findings/` could not be written, or a rule threw an exception on a running attempt's segments, the
coordinator exited. Without an inventory, every other attempt then lost its finished rounds.

**Cause.** The scheduler rethrew whatever ended an attempt's thread.

**Fix.**

| Failure | Now |
|---|---|
| One of those files, which lossmeter never reads as evidence | Ignored |
| The checker, on a running attempt | The attempt runs on, and its findings appear at its end |
| Any other runtime exception | That attempt is stopped, and its trial is pending. The others run, and the command then exits with 1 |
| An I/O error, without an inventory | The other attempts finish their rounds first. With an inventory they outlive the coordinator, which still exits at once |

**Tests.** `FailedCollectionTest.unwritableAdvisoryFilesEndNoAttempt` and `exceptionInOneAttemptLeavesOnlyItsTrialPending`. No test covers the second
and the last row.
