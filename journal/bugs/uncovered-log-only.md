# A waiting commit without a recorded outcome ruled out "yes"

**Found by** the trial simulation: seeds 3,386,723 and 3,416,958 broke `LOST_MACHINE_COSTS_ONLY_A_RERUN`.

**How it showed.** A replica's machine was lost under safe semi-sync, and the new primary's commits waited in its log. A worker's machine failed too, which left 9 and 10 of
them uncovered. They counted as the anomaly `log_only`, so the round was unresolved.

**Cause.** Only unanswered writes were exempt from `log_only`. An uncovered write may be unanswered, so it is no evidence against the database.

**Fix.** In format 4, uncovered writes are exempt too. They still raise the upper bound and give `uncovered_absent`, like those that are not in the log, so the round is never
`zero_loss`. Earlier formats keep their published anomalies.

**Cost.** If such a write was in fact acknowledged, its round counts as uncovered instead of unresolved.

**Tests.** `ReconcilerTest.uncoveredCommitThatIsOnlyLoggedRaisesTheUpperBound`, which fails without the exemption, and both seeds in `ShortSimulationTest`.
