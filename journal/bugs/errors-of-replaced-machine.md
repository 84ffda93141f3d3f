# A replaced ledger machine caused errors at the attempt's end

**Found by** a night's log, with "Teardown failed" and "Fetching logs failed" for attempts that had long replaced that machine's node.

**Cause.** The coordinator keeps calling the former agent, so that it stops its node if it returns, and reported each failed call. The refusal of an agent with an
empty disk would also have withheld trials from it.

**Fix.** The calls remain. Their failures count only while the agent has a process in the plan.

**Test.** `LostLedgerMachineTest.replacedMachineCausesNoErrorAtTheEnd`.
