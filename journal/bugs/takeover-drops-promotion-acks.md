# A takeover hid the acks after a promotion

**Found by** a reading of the code (by a model). It was reproduced with a scripted controller only.

**Cause.** The counters at a promotion held the acks of dead workers, and a successor's counters did not. The round waited until new
acks made up the difference, or else got `no_failover`.

**Fix.** Once every worker has replied, the successor lowers the recovered counts to its own. It costs one status request.

**Test.** `TakeoverTest.acksOfADeadWorkerDoNotHideThoseAfterThePromotion`, which fails without the fix.

**Second fix.** If a worker did not reply, the old counts stayed, because its earlier acks would otherwise
pass for new ones. The successor now keeps each worker's first status, and lowers the counts as soon as any worker reports a further ack.
That costs one stored status per worker. `silentWorkerAtATakeoverDoesNotHideTheAcksAfterThePromotion` was seen to fail without it, and
`earlierAcksOfASilentWorkerAreNotNew` checks the opposite error. It was not tried on the real programs.
