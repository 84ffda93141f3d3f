# A killed worker's ack run verified an unseen primary

**Found by** an independent tester (a model), by reading. It was reproduced on the rules only, not on real processes.

**Symptom.** A restarted node acknowledged writes between two polls, the worker was killed during those acks, and the node was later
seen as primary. The rules took both for one process, so `zero_loss` could be false.

**Cause.** A run without `acks_stopped` lasted for ever, or until the stop of the worker's successor.

**Fix.** As evidence that a process was seen, such a run ends at the worker's exit or last pause. Where a longer run widens a bound, it
keeps its former end.

**Cost.** Such a round gets `unread_primary`.

**Test.** `PrimaryRulesTest.runOfAKilledWorkerDoesNotReachALaterPrimary`, which fails without the fix.
