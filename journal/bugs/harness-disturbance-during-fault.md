# A disturbed harness made a fault harmless

**Found by** an independent tester (a model) of the core. Each trial was `zero_loss`, and lost writes without the disturbance.

| Disturbance | Cause | Fix |
|---|---|---|
| The ledger stalled from the promotion to the heal, so the deposed primary got no write after its fallback | The load was checked only until the promotion | The 97% rule and the check of harness steps also reach the end of the effects. Over 1 s of dropped load within 2 s is `under_load` in a fault of any length |
| The routers were stopped during a partition | Their unplanned faults were recorded and ignored, and their clients' slots count as offered | A stop or exit of a router is `unplanned_database_fault` |
| The controller paused between two steps, so a stall expired before the kill, or a restart followed the promotion | Each step was judged alone | A gap between the first injection and a later injection or heal is `fault_interrupted` |

A shorter pause, a slow worker's marker and a slow agent delay a step or a heal too. The controller records each delay of over 500 ms, apart from triggers and the
action's own time. It makes the round `fault_interrupted` only if a promotion or the end of an effect fell into it, so that a busy machine rarely costs a round.

A heal that a slow agent confirms late has [its own entry](late-heal.md).

A worker that only misses polls looks like an outage. Later counters correct that before the outage is measured.

**Cost.** Each round records `harness`, about 50 bytes. A planned pause of the controller within a fault's steps now costs the round, as its kill already did.

The tester then got `zero_loss` by pausing only the agent, which relays the servers' links. An agent whose timer is over 1 s late now records `agent_paused`, and such a pause
during the fault is `unplanned_database_fault` (`EvidenceRulesTest.agentMustNotPauseDuringTheFault`, `UnplannedSignalTest.pauseOfTheAgentDuringTheFaultIsUnplanned`).

**Tests.** `HarnessObservationTest`, `UnplannedRulesTest.faultOfARouterAffectsItsRound`, and in `EvidenceRulesTest`: `harnessMustOfferTheLoadUntilTheEffectsEnd`,
`clientsMustStayConnectedUntilTheEffectsEnd`, `controllerMustNotPauseBetweenSteps` and `delayMustNotMoveAStepPastAnEffectsEndOrAPromotion`.
Each failed with the fix's checks removed.
