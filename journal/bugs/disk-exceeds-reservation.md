# An attempt with slow rounds outgrew its reservation, and filled the disk

**Suspected in** [the disk model's entry](../disk-use.md), and reproduced by a developer (a model).

**Symptom.** A campaign's trial reserved 0.7 GB of a 950 MB disk. Its controller was stopped for 12 of every 20 s, so six rounds took far longer than planned while the load went on. The disk filled, all three
database nodes exited, and the attempt was invalid. Its continuation finished the rounds, so no count was wrong. Every other attempt on that disk would have ended too.

**Cause.** No reservation can bound the rows, because the load must not pause. The guard that ends attempts early covered only disks with staggered starts, and took an overdue attempt for one that had stopped growing.

**Fix.** The guard covers every disk. An overdue attempt is assumed to grow at its trial's mean rate, and the free space must last for at least 30 s of that. A trial that has only a ledger node on the disk is not ended,
because [that node is replaced](full-ledger-disk-not-replaced.md).

The first version took the rate from the slope of the bound that staggering uses. That is near 0 for a trial of few rounds, and the real disk filled again.

| Build | Least free space | First attempt | Campaign |
|---|--:|---|---|
| Before | 0 | Invalid | 6 clean rounds |
| After | 182 MB | Ended after its fourth round | 6 clean rounds |

A disk can still fill under `lossmeter trial`, which has no continuation, or if a round outlasts the remaining space. The attempt then ends as `harness_failed`, and its finished rounds count.

**Tests.** `StaggeredStartsTest.stopsAttemptsThatOutgrowTheirReservationsBeforeTheyFillTheDisk` and `stopsAnOverdueAttemptWhoseBoundHasNoSlope` fail without the fix.

**Cost.** An overdue attempt on a nearly full disk may be continued although it would just have fitted. The wider guard also [hid missed failovers](disk-guard-hides-missed-failover.md), until its grace period was removed.

## Staggered starts on a small disk

Five `pause` trials of four minutes, each with a reservation of 1.0 GB, ran on 3.0 GB of usable ext4 space, three at once. They left 1.9 GB free, so another file took 1.6 GB after the last start.
The free space then fell to 260 MB. No attempt was ended, and all 30 rounds were `zero_loss`.
