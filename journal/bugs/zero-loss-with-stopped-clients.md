# `zero_loss` with every client stopped at the fault

**Found by** an independent tester (a model) of the verdicts.

**How it showed.** Async replication was delayed for 95 s, and the primary killed. A harness fault stopped all workers from 2 s before the
kill, so the replicas caught up. The verdict was `zero_loss`; without the stop, 99 writes were lost.

**Cause.** The 90% rule covers only the time before the first step, and the 97% rule averages over the whole fault.

**Fix.** The controller records how much of the load the harness did not offer in the 500 ms before each injection (`dropped_millis`). More than
250 ms before the step `fault`, or before any step that can cause an election, is `under_load`. That is about what 97% permits in a fault of 8 s. So
is a later step of this kind without any client's marker, which also corrects older recordings. The counters do not depend on the cause, so they also
cover an unplanned stop, a killed worker and a ledger that commits no reservations. With a 3 s disk stall of the ledger instead of the stop, one real trial was
`zero_loss` on release 11a4a526, and one is `under_load` now.

The first version timed each sample by its request. A worker that resumed just before the step had then answered an old request with its new
counters, and one simulated trial in twelve stayed `zero_loss`. Samples are now timed by their reply.

A second tester broke that version too: it took the counters at the step's marker, which an `ack` trigger's offset puts up to a second before the injection. If the
marker is over 100 ms old, the workers are now sampled beside the injection. Simulation seed 2,103,503 showed that a step `fault` after the last promotion was not checked.

**Cost.** A round is also `under_load` if the controller cannot reach the workers at such a step. In 2,000 simulated trials, 3 of
2,465 clean rounds became inconclusive under the first version.

**Why the checks missed it.** The simulation, like the oracle, checked the load only before the first step, and drew no fault that was long enough.
It also counted a slot without a reservation as offered. It now checks the offers in the second before the step `fault`.

**Tests.** `DirectedSimulationTest.outageOfEveryWorkerAtAStepIsUnderLoad` (10 of its 12 seeds were `zero_loss`),
`EvidenceRulesTest.harnessMustOfferTheLoadAtEachStepThatCanCauseTheFailover` and `laterStepWithoutAnyMarkerIsUnderLoad`.
