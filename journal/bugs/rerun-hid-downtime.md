# A rerun hid the longest downtime from the gate

- **Found by** an independent tester (a model) of the gate.
- **Symptom.** A fault either killed the primary or stalled its replication for 9 s. Four of six attempts stalled, and the three that were inspected had over 9 s of downtime.
  `--threshold downtime=6s` printed "downtime_max is 1.74 s" and exited with 0.
- **Cause.** Timings came only from attempts with evidence on loss. An attempt without a failover has none, and neither has one whose new primary
  acknowledged nothing, so the rerun replaced exactly the rounds with the longest downtime. The same round counted if another of its attempt was conclusive.
- **Fix.** `AttemptRules.countsForTimings` also keeps a judged attempt with `no_failover` whose fault began, for thresholds, comparisons and reports.
  Keeping every replaced attempt was rejected, because a stalled harness would then fail the gate.
- **Test.** `ThresholdRulesTest.rerunDoesNotReplaceTheDowntimeOfARoundWithoutAFailover`.
