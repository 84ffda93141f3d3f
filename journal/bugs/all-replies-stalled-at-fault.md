# `zero_loss` while lossmeter discarded every reply

**Found by** an independent tester (a model) of the core.

**How it showed.** With one connection and `conditions.timeout_share: 40%`, 5 and 6 of 12 async `replica-lag` rounds were `zero_loss`. No write was acknowledged from the lag to the kill.

**Cause.** Stalled writes are excused from the ack rules and count as offered, and no rule needed a connection that could receive an ack.

**Fix.** A worker reports whether all of its connections were stalled at once in the last 250 ms. If every worker does so at an injection, or when an external step takes
effect, that step's load counts as dropped, and the round is `under_load`. A share of stalled writes was rejected as the test: a stall counts a connection's whole backlog at once.

**Cost.** About `timeout_share` to the power of the number of connections of all rounds.

**Tests.** `HarnessObservationTest.loadWhoseRepliesAreAllDiscardedCountsAsDropped` and `SlotCountersTest`.
