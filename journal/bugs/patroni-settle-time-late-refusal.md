# A short `failover.settle_time` under Patroni passed `--dry-run`

**Found by** an independent tester (a model) of the connectors.

**Symptom.** With a `ttl` other than 30, a settle time under `ttl` plus `loop_wait` gave `harness_failed` after 3 minutes.

**Cause.** The inspection supplies the detection timeout, from which the settle time derives, so it could not check that. Set-up then did.

**Fix.** If the inspection changes the timeouts, it runs again with them.

**Cost.** One more inspection for such a profile. A file whose `loop_wait` is over half its `ttl` still needs a stated `failover.settle_time`,
which the refusal names.

**Test.** `ReplicationResolutionTest.inspectsAgainWithTheTimeoutsThatDeriveFromTheFirstInspection`, which failed without the fix.
