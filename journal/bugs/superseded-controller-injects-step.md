# A replaced controller injected its step into a later round

**Found by:** an independent tester (a model) of the core, from an earlier tester's lead.

**Symptom.** The controller's machine was paused while a step awaited its trigger. It resumed in round 2, and its kill of round 1 left the safe database without a primary, which ruled out a yes.

**Cause.** Only the ledger fenced a replaced controller, and the step's intent had been decided before the pause.

**Fix.** Each command that changes a process carries the controller's generation, and an agent refuses a lower one than it has seen in a plan or a command. A switchover and an apply stall pass no agent,
so a controller that was paused also renews the step's intent in the ledger first.

A controller that moved back to an agent also counted as `agent_restarted`, because of its earlier incarnations there. It no longer does.

**Limit.** A call to a server that had already begun when the controller was paused cannot be withdrawn.

**Tests.** The agent's `ControllerMoveTest`, and `HarnessStallTest.controllerThatWasReplacedDuringItsPauseInjectsNoStep`.
