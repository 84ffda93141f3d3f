# An unannounced Redis replica failed set-up

Found by an independent tester (a model) of the connectors.

**Symptom.** With `replica-announced no` on one node, set-up under Sentinel failed after three minutes.

**Cause.** It expected every replica in the reply to `SENTINEL REPLICAS`, which omits unannounced ones.

**Fix.** That reply must have the announced replicas, and `num-slaves` must count all.

**Test.** `RedisFilesTest.shouldMonitorAnUnannouncedReplica`.
