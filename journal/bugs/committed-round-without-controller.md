# A committed round did not count if its controller had no successor

**Found by** a review of the fix of [an abort that dropped a round](abort-drops-committed-round.md) (by a model).

**Symptom.** The controller ended between the ledger's decision of a round and the copy of its segment. On an existing cluster, or at a forced stop, none replaces it.
The round was then repeated like an unread one, whatever it had lost.

**Cause.** Only a controller can turn decisions into a segment, and it did so after the decision.

**Fix.** The order is reversed. The controller copies a `proposed` segment to the agents, then has the ledger decide, and then copies the same content as the `closed` one. The ledger
therefore commits no round that the agents lack. An attempt that ends with only the proposal counts it if it shows a loss or an unresolved round. A clean proposal
adds nothing, and the running findings ignore proposals, because a successor would repeat an undecided read.

This makes "committed" imply "counted". It does not make a read durable any sooner: a controller that ends while it builds the segment still leaves an unread round.

| Option that lost | Why |
|---|---|
| Start a controller that only concludes the attempt | Not built. On an existing cluster it would run on an agent that is not the owner, and a forced stop would wait for a new JVM |
| Propose a failed read or restore in the same way | Built. `RecordedFindingsTest.replacementDoesNotRepeatARestoreThatFailed` then failed: a successor does not know an undecided failure, repeats the operation, and may succeed. Successors are far more common than their absence |
| Propose an intermediate read | Built, and dropped for the same reason. Its primary may be gone, so a successor cannot repeat it |

Those two kinds of decision [were fixed later](committed-failure-without-controller.md).

**Cost.** Each round stores one more segment on each agent, of about 16 KB. It is built only once.

**Checked.** The find of the dropped round ran again on PostgreSQL. Its machine was killed when round 2 had only its proposal, and the 4 lost writes counted.

**Tests.** `RecordedFindingsTest.committedRoundCountsIfNoControllerOutlastsItsDecision` and `UncommittedHistoryTest.proposalAddsNoRoundUnlessItFoundALoss` fail without the fix.
