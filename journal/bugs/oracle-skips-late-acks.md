# The oracle took lossmeter's word for late acks, and accepted too small totals

**Found by** an audit of the tests (by a model).

**Symptom.** The oracle left out an unconfirmed ack if lossmeter recorded its write as unanswered, so a worker that discarded such replies would have passed. A campaign's totals only had to be at most those of its attempts.

**Cause.** The tap did not know which replies had followed the client's shutdown.

**Fix.** The tap reads the socket's state after each reply. If the connection is reset by then while requests are still unread, that reply provoked the reset and never entered the client's socket. Every other
transmitted reply counts as delivered, as it did on `9ec20dd8`, and the check reads no outcome of lossmeter's. A campaign's issued, present and lost writes, its conclusive rounds and its lower bound must equal its attempts' sums.

With the oracle stopped for 700 ms every 2 s (20 clients, 6,000 writes/s of 512 bytes, a timeout of 500 ms), the rule of `9ec20dd8` disputed 13 and 660 acks in two trials. The new rule disputed none in three.

**Limit.** A reset that arrives only after the write, as from another machine, gives a false violation. One reply is excused wrongly if its client discards it between the tap's write and that system call.

**Cost.** One `getsockopt` per forwarded reply. The figure `late_acks` is gone.

**Tests.** `TapServerTest.ignoresOnlyTheRepliesThatALaggingTapSendsAfterTheClientsShutdown` fails without the rule, and `countsDiscardedRepliesThatTheClientsTcpNeverConfirmed` fails if every unconfirmed reply is excused. `CampaignSumsTest`.
