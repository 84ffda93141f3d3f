# Sentinel's usual loss under `double-failure` had the cause "unknown"

- **Found by** an independent tester (a model) of the connectors.
- **Symptom.** The replica with the writes restarted before the promotion, Sentinel promoted the stale one, and the report gave no cause or fix.
- **Cause.** `no_quorum` needs that replica to be unreachable at the promotion, and `stale_candidate` needed the built-in manager's positions.
- **Fix.** Under another failover tool, a lagging successor beside a restarted current replica is a `stale_candidate`, unless the restart itself
  explains the loss.
- **Test.** `DiagnosisTest.findsStaleReplicaThatAnotherToolPreferredToARestartedOne`.

## Behind a slow link

- **Found by** an independent tester (a model) of the servers. A developer (a model) then got "unknown" in 5 of 8 varied rounds.
- **Cause.** Those rounds also delay or limit the link to the replica that confirms the writes. Any step on its link made that replica count as behind, like the one that was cut off.
- **Fix.** If acks wait for a replica, one behind a slow link is ahead of one that is cut off.
- **Test.** `DiagnosisTest.slowReplicaIsAheadOfOneThatWasCutOff`.
