# An ended step excused missing load for the rest of its round

**Found by** an independent tester (a model) of the fixes to the evidence of load.

**Symptom.** The load stopped 700 ms after a brief pause of an async primary had ended. The primary was idle for 7 s at its kill, and the verdict
was `zero_loss`. With load, the same fault lost 198 writes.

**Cause.** A step explains missing acks until 1.5 s after its end. The watch ignored the acks of that time, and only a later ack restarted it.

**Fix.** If the primary acknowledges a write after such a step's end, the watch resumes when the 1.5 s are over, and counts from the last ack.
The tester's trial is now `insufficient_acks`.

**Cost.** None for a round whose load continues.

**Test.** `IdlePrimaryTest.watchResumesAfterAnEndedStep`. Its first two cases failed without the fix.

## The watch still needed an ack to start

**Found by** an independent tester (a model) of that fix, in two forms. Each gave `zero_loss` after 7 s without load, and 199 or 149 lost writes with load.
In one, the load stopped during the brief pause. In the other, a switchover's successor rejected every write until its kill.

**Fix.** The watch starts as soon as one primary remains and no step explains missing acks. Until that primary shows load, only the step named `fault`
is judged, because the clients may still be reconnecting at the others. The verdicts and reasons of 2,000 simulated trials are unchanged.

**Tests.** `recordsASuccessorThatNeverAcknowledgesBeforeTheFault` and a further case of `watchResumesAfterAnEndedStep` failed without it.

**Its regression.** One of 56 ordinary rounds, a `pause` on Redis, was then `insufficient_acks`. Probably a wait on the successor, which no client had
reached yet, counted as load and made the pause a step that needs more of it. Such a wait now only restarts the idle time.
`waitOnAnIdleSuccessorDoesNotMakeAnEarlierStepIdle` forces that order, and failed without the change.
