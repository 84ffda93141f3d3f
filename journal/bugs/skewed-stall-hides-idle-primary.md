# `zero_loss` while the replies of the only busy client were discarded

**Found by** an independent tester (a model) of [the earlier fix](all-replies-stalled-at-fault.md).

**Symptom.** With two clients, `load.client_skew: 10` and `conditions.timeout_share: 30%`, 6 of 72 async `replica-lag` rounds were `zero_loss`.
An undisturbed round lost about 120 writes.

**Cause.** A stall counted only if it hit every connection, but the second one sent almost nothing. Stalled writes also excused a time without any ack.

**Fix.** A stall counts if the other connections of a worker, and the other workers, carry under 5% of the load. Stalled writes no longer
excuse 500 ms without an ack. None of 108 rounds was `zero_loss` afterwards.

The second change alone left 1 of 72, probably because the idle time is sampled only every 250 ms.

**Cost.** A round is also `under_load` if nearly all of its load is stalled. With 16 clients and a share of 10%, all 10 rounds stayed conclusive.

**Tests.** `SlotCountersTest.nearlyIdleConnectionDoesNotHideAStall`, `LoadHistoryTest.nearlyIdleWorkerDoesNotHideAStall` and
`IdlePrimaryTest.discardedRepliesExplainNoTimeWithoutAnyAck` failed without the fix.
