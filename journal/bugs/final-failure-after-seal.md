# A failed final read became `harness_failed`

**Found by** `AttachedClusterTest.reportsNoCountIfTheHookLeavesTwoPrimaries`, before a release.

**Symptom.** A trial that ended with two primaries was invalid with "the ledger was sealed before the rows were committed", instead of `multiple_primaries`.

**Cause.** The end of the rounds had become a large value, which is stored in a stream. The final read's failure is decided after the seal, which closes the streams. The scripted ledger accepted such a value.

**Fix.** That failure has a key of its own, whose value is stored in the decision, as before.

**Cost.** It was again subject to a decision's size limit, until it [omitted the round's samples](samples-exceed-decision.md).

**Test.** The scripted ledger refuses a large value after the seal, so `FinalReadTest` covers it.
