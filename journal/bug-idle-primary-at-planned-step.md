# `zero_loss` although no write reached the primary (narrowed, still open)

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
