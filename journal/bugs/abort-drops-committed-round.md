# An abort dropped a losing round that the ledger had committed

**Found by:** an independent tester (a model) of the fleet.

**Symptom.** The trial's machine rebooted between a round's decision and its segment. The attempt was invalid without a loss, and its rerun gave "yes".

**Cause.** An aborted attempt's result comes from its segments. The replacement controller began to publish the round, and the abort won the race. A decided intermediate read and
a change of settings took the same path. A final read's anomaly and a failed final read were never published.

**Fix.** Before an abort, the controller closes its log, awaits the pending decisions, and delivers what the agents lack. A change of settings and a failed final read are published at once.
A final read is copied to the agents if a round is unresolved, and not only after a loss. A replacement's failed listing of those copies is no longer an empty one.

**Cost.** An abort waits for that publication: up to 2 minutes, or 10 s without a ledger majority. An attempt that the coordinator ends by itself gets no such publication.

**Tests.** `RecordedFindingsTest`, and `TwinScenarioTest.restartAfterTheDecisionOfALosingRoundKeepsItsLoss`.
