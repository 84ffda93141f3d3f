# A pause of the primary's machine counted as the step

**Found by** a reading of the journal (by a model). Seed 7,048 had shown it, and the simulation's truth had been changed instead.

**How it showed.** The primary and its agent paused for 0.8 to 1.3 s between a kill's marker and its delivery. The kill hit an idle primary, and all 12
simulated async trials were `zero_loss`.

**Cause.** The load was checked up to the marker, and nothing recorded when the step arrived.

**Fix.** If a step is not confirmed within 100 ms, the controller probes the primary's agent, and records a response later than 500 ms as `delivery_millis`.
If the primary left over 500 ms of that time's load unacknowledged, the round is `insufficient_acks`. The confirmation's own delay was rejected as evidence: a
shutdown or a real server's power cut takes seconds. The simulation now excuses only a pause of up to 500 ms, the idle time that the rules tolerate elsewhere.

That rule first covered only the step `fault` and steps that may cause an election. Fresh seed 3,355,248 paused the primary before a first step that
only delays a link, and got `zero_loss` with 144 acks for 185 scheduled writes. The rule now covers every first step, and CI runs that seed.

**Cost.** One further request for each slow step. A round is also inconclusive if the agent stalls just after it has applied the step.

**Tests.** `DirectedSimulationTest.stepThatAPausedMachineDelaysHitsAnIdlePrimary` and `EvidenceRulesTest.primaryMustAcknowledgeTheLoadUntilADelayedStepArrives`.
