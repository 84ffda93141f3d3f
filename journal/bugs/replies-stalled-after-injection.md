# A stall of every reply after the injection gave `zero_loss`

**Found by** an independent tester (a model) of [the earlier fix](all-replies-stalled-at-fault.md).

**Symptom.** With one PostgreSQL client and `conditions.timeout_share: 30%`, 4 of 48 `one-way-partition` rounds were `zero_loss`. Without stalls, all lost writes.

**Cause.** Stalls were checked only at the injection, but a deposed primary acknowledges later. This was inferred, because recordings show no stalls.

**Fix.** A stall of all connections in any later sample of the fault also makes the round `under_load`.

**Cost.** With very few connections and a large `timeout_share`, most rounds without a loss are inconclusive.

**Test.** `HarnessObservationTest.loadWhoseRepliesAreAllDiscardedCountsAsDropped` and `repliesDiscardedDuringAPartitionCountAsDropped`.

## Follow-ups

A developer (a model) confirmed two leads in tests, but not on real processes.

| Fault | Fix | Test, seen to fail without it |
|---|---|---|
| The last status of a stopped or dead worker hid a stall of all others | A status that is 250 ms older than another worker's shows no usable connection | `LoadHistoryTest.staleStatusDoesNotHideAStallOfTheOtherWorkers` |
| A stall was recorded as 500 ms of `dropped_millis`, so the reason named load "just before" the step | It is recorded as `harness.stalled_steps`, and has its own text | `EvidenceRulesTest.stallOfEveryReplyIsUnderLoad` |

The first costs a round in which one worker misses a poll while all others are stalled.
