# A successor's acks excused idle time from before its election

**Found by** an independent tester (a model) of the fixes to the evidence of load.

**Symptom.** In `one-way-partition`, a proxy cut the clients off while commits waited. The primary fell back to async and was idle for 3 s before
the election, and the verdict was `zero_loss`. With load, the built-in database lost 2,650 writes and MariaDB 1,257.

**Cause.** Load on a successor shows that the clients have moved, and that removed every earlier record of idle time.

**Fix.** Only the old primary's own acks or waiting commits remove idle time that was found before the election. The tester's trial on the built-in
database is now `insufficient_acks`.

**Cost.** None for a round whose load continues.

**Test.** `IdlePrimaryTest.successorsAcksDoNotExcuseIdleTimeBeforeTheElection`, which failed without the fix.
