# An agent with two names in the inventory failed its attempts

**Found by** an independent tester (a model) of the operator's commands.

**Symptom.** With `127.0.0.1` and `localhost` for one agent, an attempt failed with "attemptId is in use".

**Cause.** Only the address identified an agent. The coordinator placed an attempt on both, and prepared it twice.

**Fix.** An agent reports a random ID. A run refuses an inventory in which two addresses have one ID, as it refuses a repeated address. If that agent
was unreachable at the start, the placement gets only one of its addresses. An address that is added during the run was already refused by the agent.

**Rejected.** The machine's ID is also equal for two agents on one machine, which is allowed.

**Cost.** One more field in a heartbeat's reply.

**Tests.** `InventoryEditTest.refusesAnAgentWithTwoNames` and `placesNoAttemptOnBothNamesOfAReturnedAgent`.
