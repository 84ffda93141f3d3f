# A stall of every reply after the injection gave `zero_loss`

**Found by** an independent tester (a model) of [the earlier fix](bug-all-replies-stalled-at-fault.md).

**Symptom.** With one PostgreSQL client and `conditions.timeout_share: 30%`, 4 of 48 `one-way-partition` rounds were `zero_loss`. Without stalls, all lost writes.

**Cause.** Stalls were checked only at the injection, but a deposed primary acknowledges later. This was inferred, because recordings show no stalls.

**Fix.** A stall of all connections in any later sample of the fault also makes the round `under_load`.

**Cost.** With very few connections and a large `timeout_share`, most rounds without a loss are inconclusive.

**Test.** `HarnessObservationTest.loadWhoseRepliesAreAllDiscardedCountsAsDropped` and `repliesDiscardedDuringAPartitionCountAsDropped`.
