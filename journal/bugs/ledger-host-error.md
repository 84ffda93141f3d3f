# Any Error of one ledger node halted its shared JVM

**Suspected by** a reading of [the journal](../ledger-hosts.md) (by a model). No run of the ledger has thrown one.

**Symptom.** In a test of the real host process, a `StackOverflowError` or an `AssertionError` of one instance ended all the others. A bug that one attempt triggers on a majority of its nodes would have cost up to 31 other attempts.

**Cause.** The host took every `Error` for an exhausted heap.

**Fix.** Such an error ends only its node, as an exception does. The host still halts after an `OutOfMemoryError`, another failure of the JVM or a `LinkageError`, because all nodes share the heap and the classes.
Its limits are the sum of those of 32 separate nodes, so one node cannot exhaust them without far exceeding its own share.

**Test.** `RoleHostTest.uncaughtExceptionEndsOnlyItsInstance` fails for both errors without the fix.

**Cost.** None.
