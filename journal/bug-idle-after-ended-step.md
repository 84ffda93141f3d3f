# An ended step excused missing load for the rest of its round

**Found by** an independent tester (a model) of the fixes to the evidence of load.

**Symptom.** The load stopped 700 ms after a brief pause of an async primary had ended. The primary was idle for 7 s at its kill, and the verdict
was `zero_loss`. With load, the same fault lost 198 writes.

**Cause.** A step explains missing acks until 1.5 s after its end. The watch ignored the acks of that time, and only a later ack restarted it.

**Fix.** If the primary acknowledges a write after such a step's end, the watch resumes when the 1.5 s are over, and counts from the last ack.
The tester's trial is now `insufficient_acks`.

**Cost.** None for a round whose load continues.

**Test.** `IdlePrimaryTest.acksAfterAnEndedStepResumeTheWatch`. Its two idle cases failed without the fix.
