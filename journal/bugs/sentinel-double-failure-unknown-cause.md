# Sentinel's usual loss under `double-failure` had the cause "unknown"

- **Found by** an independent tester (a model) of the connectors.
- **Symptom.** The replica with the writes restarted before the promotion, Sentinel promoted the stale one, and the report gave no cause or fix.
- **Cause.** `no_quorum` needs that replica to be unreachable at the promotion, and `stale_candidate` needed the built-in manager's positions.
- **Fix.** Under another failover tool, a lagging successor beside a restarted current replica is a `stale_candidate`, unless the restart itself
  explains the loss.
- **Test.** `DiagnosisTest.findsStaleReplicaThatAnotherToolPreferredToARestartedOne`.
