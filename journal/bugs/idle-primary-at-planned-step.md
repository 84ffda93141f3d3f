# `zero_loss` although no write reached the primary

Fixed in 0.4.0 by [admission probes](../admission-probes.md). The rest describes 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Under async replication, a proxy stalled the clients' traffic between a lag step and the kill, or from just before a `one-way-partition`. On Redis, `CLIENT PAUSE`
did the same. All three were `zero_loss`; the controls lost 497 to 2,168 writes.

**Cause.** After the first step, acks were required only around external steps, and a write into a stalled socket counts as offered.

**Fix.** `IdlePrimaryWatch` records a step in `harness.idle_steps` if the primary acknowledged nothing for over 500 ms before it, or from it until the election. A step on the
primary or on all clients' paths, a rejection and a commit that waits for a replica each explain that. Otherwise the round is `insufficient_acks`, as all three now are.

**Cost.** A query of a synchronous primary when its acks stop, and a round whose overloaded primary is that idle at a step. All 64 undisturbed rounds of four
presets on the built-in database, Redis, PostgreSQL and MariaDB stayed conclusive.

**What remains** (`client-stall-behind-waiting-commit`). Once a commit has waited for a replica, no ack is expected, so an unplanned stall of the clients can hide the loss after a
fallback. Requiring acks after the wait was rejected by reasoning: clients that have timed out and moved to the new primary send none either. An adapter without
`findUnconfirmedCommit` is always assumed to wait, unless it is async. This was shown only in virtual time.

**Tests.** `IdlePrimaryTest` and `EvidenceRulesTest.idlePrimaryAtAStepHasInsufficientAcks`, seen to fail without the fix. `IdlePrimaryTest.recordsAnIdlePrimaryAfterItsFallback` is the
expected failure.

## Second fix: the exemptions were too wide

**Found by** an independent tester (a model) of the first fix. An async primary that was idle for 4.5 s before its kill was still `zero_loss` if it was unreachable, if it rejected
every write for lack of memory, or if the fault delayed its disk by 2 ms or its clients by 1 ms.

**Fix.** An unreachable primary must still acknowledge, unless a step affects its link to the controller. A rejection is an explanation only after a step that is more than a slowdown.
A delay of the primary's disk or clients explains ten times its length. All four cases are now `insufficient_acks`, two on Redis and two on the built-in database.

**Cost.** By reading, a round without loss is also inconclusive if a planned slowdown alone makes the primary reject every write.

**What remains** (`step-masks-idle-primary`). A step that can end the acks still hides another cause: a partition explains any rejection, since the controller sees only their number,
and a `link-limit` to the clients, a long delay or another step on the primary explains a hang.

**Tests.** `IdlePrimaryTest.delayExplainsOnlyAProportionalIdleTime`, `recordsAnIdlePrimaryThatIsUnreachable` and `recordsRejectionsDuringASlowdown` were seen to fail without the fix.
`recordsUnrelatedRejectionsDuringAPartition` is the expected failure.

## A regression of the first fix

**Found by** a developer (a model). If only the primary's server files made it synchronous, the trial's mode was async, so the watch never asked whether a commit waited. A `one-way-partition` of
PostgreSQL was `insufficient_acks` in 4 of 4 runs. The primary is now asked in every mode, which costs an async one a query per sample without acks; 2 of 2 runs were conclusive.
The async row with a waiting commit of `IdlePrimaryTest.recordsAnIdlePrimaryBeforeALaterStep` was seen to fail without the fix.

## Third fix: evidence holds only for its own time

**Found by** a developer (a model), from the two remainders and a lead about external steps. On the built-in database, a proxy stalled the clients 1 s into a `split-brain` or a
`replica-disconnect` with a fallback after 8 s. An async Redis ran out of memory during the stall of one replica's link. All three were `zero_loss`.

The lead was confirmed on an async Redis. A hook stopped a replica, which then restarted, and the primary's writes were paused 400 ms before its partition. That was `zero_loss`, and is
now `insufficient_acks`. Without the pause, 1,624 writes were lost.

**Cause.** One explanation ended the watch until the next ack, which an idle primary never sends. Any external step ended it for good.

**Fix.** Three observations show that load arrives: an ack, a commit that waits for a replica, and a rejection for too few replicas, which the workers now count apart
(`WriteListener.onReplicaShortage`). One of them is needed every 500 ms. Under the built-in manager, a primary whose commits waited is followed beyond the promotion, and a successor's evidence
counts only if all of its clients can reach that successor. All three cases are now `insufficient_acks`, and a Redis with `min-replicas-to-write` stays `zero_loss`.

| Step | Now explains |
|---|---|
| `link-limit`, `periodic-pause` | Ten times the transmission of 64 KiB and one commit, or ten pauses |
| A disk fault | Its own time and 1.5 s |
| `change-setting`, a step on the built-in manager, a hook that expects lag or a replica's change | Nothing |

**Cost.** Four queries a second while commits wait. A round without loss is inconclusive if the primary stays idle for over 500 ms after a fallback, until the next step.
On 3,000 simulated trials, the counts of each verdict were the same with and without the fix. No idle step was recorded in 156 rounds of the presets on the built-in database, or in 64 on
MySQL, MariaDB, PostgreSQL, Patroni, Redis and Sentinel. On that overloaded machine, 15 of the built-in rounds were inconclusive because steps were late or the agent paused.

**What remains.** Both remainders have the observations of a legitimate run, and were shown only in virtual time.

- `step-masks-idle-primary`: a disk fault, a long delay or a hook on the primary can end its acks at any moment, and so hides another cause.
- `client-stall-behind-waiting-commit`: another failover tool may cut the clients off from the old primary, so a stall after its promotion is not noticed.

**Tests.** Nine cases of `IdlePrimaryTest` were seen to fail without the fix, among them both former expected failures. `recordsAnUnrelatedHangDuringADiskStall` and
`recordsAnIdlePrimaryAfterAnExternalToolsPromotion` are the new ones.
