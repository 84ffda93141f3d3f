# A killed worker leaves over 100 ms of its traffic uncovered

**Suspected by** a reading of the journal (by a model), which has replies of 140 and 160 ms on overloaded machines.

Three trials of `oracle/run campaign --suite worker_kill` on one busy core left 106, 107 and 173 writes uncovered, where 100 ms of
traffic are 150. All were in flight, and none had been acknowledged. Nothing was changed. A write is uncovered until the ledger
commits its outcome, so a slow database or ledger leaves more, within `ledger.reservation`. The loss bounds include those writes.

**Open** as `slow-writes-uncovered`. A developer (a model) reproduced it with the production worker on a virtual clock and a database
that does not reply for 300 ms. An ack counts once it reaches the client's socket, and a killed process's sockets end with it, so
nothing can show that a write in flight was unanswered. Calling it so could give a false `zero_loss`. Limiting the writes in flight to
100 ms of traffic would keep the promise, but would stop the open-loop load during every stall, and with it the timeouts that expose loss.

**Test.** `WorkerTest.killedWorkerLeavesUnder100MillisUncoveredOnASlowDatabase` expects the failure.
