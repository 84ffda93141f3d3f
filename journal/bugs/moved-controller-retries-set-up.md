# A machine that was lost during set-up cost the whole timeout

**Found** as a lead from one real run, whose logs were not available. A developer (a model) reproduced the delay in a scripted trial.

**Symptom.** The attempt ended only after set-up's timeout of 3 minutes.

**Cause.** The coordinator ends a set-up that loses a machine, but only while the controller's agent replies. If that agent was silent for over 15 s, the controller moved instead.
Its replacement then retried set-up against database nodes that had died with the machine.

**Fix.** A moved controller that finds no end of set-up in the ledger aborts at once, if its former machine hosted a process other than a ledger node. The cause is `agent_lost`, before the fault.

**Rejected.** Ending the attempt in the coordinator. One that has just adopted the attempt does not know its phase, and would end a running load without the ledger's decisions.

**Cost.** A set-up no longer outlasts a silence of that machine of over 15 s. The same already held for every other machine.

**Test.** `SetupTest.controllerThatLeftALostMachineDoesNotRetrySetUp`.
