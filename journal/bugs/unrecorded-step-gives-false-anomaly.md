# The damage of an unrecorded step was blamed on the database

**Found by:** an independent tester (a model) of the core.

**Symptom.** The controller was cut off from the ledger, wiped a node as planned, and was killed. The restore reported `damaged_node`, which ruled out a yes.

**Cause.** A step after the first waits only 100 ms for the ledger, so that a stall does not change the fault's timing. A replacement controller knew only the steps in the ledger.

**Fix.** Once it has lifted the interrupted fault, it asks the agents which steps they received, and records those as `unconfirmed` with their effects. The restore then also treats their targets.

**Limit.** Such a step is dated at the start of the step before it.

**Test.** `TakeoverTest.replacementRecordsAStepThatOnlyItsAgentKnows`.
