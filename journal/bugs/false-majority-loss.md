# A healthy ledger was reported to have lost its majority

Both were found by an independent tester (a model) of the clients' record. Each made a countable trial `invalid`.

| How it showed | Cause | Fix | Test, seen failing without the fix |
|---|---|---|---|
| Two ledger nodes on separate agents were killed in turn, and were never down at once | The controller combined statuses that were up to 10 s apart | It polls those nodes again, and counts only nodes that stayed down between both polls | `LedgerPollTest` |
| Two ledger nodes were paused for 900 ms at a time, with 50 ms between the pauses | Every sample saw a stopped process, so the pauses counted as one | A change of the main thread's context switch count starts a new stop | `SupervisionTest.stopDurationRestartsIfTheProcessRanBetweenTwoSamples` |

On real processes, both cases are `invalid` without the fixes and `zero_loss` with them. The second had a longest quorum gap of 994 ms.

**Cost.** One more poll before such an abort, and one read of `/proc` per sample of a stopped process.
