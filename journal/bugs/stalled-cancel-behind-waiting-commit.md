# A waiting commit stood for load, although the clients' cancels no longer arrived

Fixed in 0.4.0 by [admission probes](../admission-probes.md). The rest describes 0.3.0.

**Found by** an independent tester (a model) of [the fix for stopped replicas](stopped-replicas-idle-later-step.md).

**Symptom.** PostgreSQL's replicas were killed, a proxy then held the clients' requests, and the primary was killed 7 s later: `zero_loss`. With load, the
clients' cancels acknowledged 6 writes that were lost. That fix introduced this for `external` steps. lossmeter's own steps already had it.

**Cause.** No ack is expected while a commit waits for a replica. On PostgreSQL and MariaDB, a cancel gives one after `load.timeout`.

**Fix, in part.** Before a step of a fault with hooks, a wait that outlasts `load.timeout` is no evidence of load if the clients cancel, except on MySQL, where that is no ack.
Two cases of `ExternalWindowTest.waitBeyondTheClientsTimeoutShowsNoLoadIfTheyCancel` failed without it.

**Rerun.** The tester's case is `insufficient_acks`.

**Cost.** Cancels come in bursts, so a round with load can have that reason too, as before the first fix. The tester's was still a `loss` of 4 writes.

**What remains** (`stalled-cancel-behind-waiting-commit`). `IdlePrimaryWatch` accepts any wait in a fault without hooks. It could require an ack after
`load.timeout` where a cancel gives one. That was not tried, for lack of time to test it against routers and partitions that drop the cancels.
