# `zero_loss` while every reply on the primary's side was discarded

**Found by** an independent tester (a model).

**How it showed.** With two PostgreSQL clients and `conditions.timeout_share: 25%`, up to 2 of 16 `split-brain` rounds were `zero_loss`. Without stalls, all lost writes.

**Cause.** A stall counted only if all workers had one. A worker also remembered it for just 250 ms, less than the time between two polls.

**Fix.** [The workers on the primary's side](outage-on-primary-side.md) are judged alone, and a worker reports every stall since its previous status.

**Result.** Of 48 rounds afterwards, 2 were still `zero_loss`, and rightly: in both, the old primary's ack after a cancel reached the client, and the new primary had that write.
So the tester's rounds may not all have been false.

**Cost.** With one connection on that side and such a share, over half of the rounds are `under_load`.

**Tests.** `SlotCountersTest.reportsAStallBetweenTwoStatuses`, seen to fail without the fix, and `LoadHistoryTest.staleStatusDoesNotHideAStallOfTheOtherWorkers`.
