# A node that cannot restart is reported as a failure of the healthy primary

**Found by** an independent tester (a model) of Patroni's failed starts. Open: `failed-restart-blames-primary`.

**Symptom.** With `use_pg_rewind: false`, a `restart` step started a diverged node, and every start failed. The round was `not_settled`, with "database-3 was
not the only primary", although it had been for 197 s. The verdict is on the safe side, but the reason is untrue and omits the dead node.

**Cause.** `FaultStage.confirmRecovery` discards the failure, so the effects have no end. `FailoverRules` has one text for that and for an unsettled cluster.

**Not tried,** for lack of time: a separate text. It changes stored results, so it needs a correction.

**Test.** `EvidenceRulesTest.effectThatNeverEndedIsNotBlamedOnTheSettledPrimary` is an expected failure.
