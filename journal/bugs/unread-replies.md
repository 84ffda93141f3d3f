# Slow readers of permitted replies ended a built-in node

**Found by** an independent tester (a model) of the built-in database.

**How it showed.** Sixteen clients each requested a list of 49 MB and read it 5 s later. The primary's process exited.

**Cause.** Each connection held its whole reply, and only a single reply had a limit. `SNAPSHOT` and `SCAN` had the same flaw.

**Fix.** These commands wait while the unread replies of all connections occupy 128 MiB. They get `BUSY` once that amount has not
changed for 10 s. Writes and probes never wait. An immediate refusal was rejected, because it would fail concurrent readers that
succeeded before. So was reading a list in pages: its blocks are linked backwards, so each page would read all later values again.

**Cost.** Each such command sums over the connections. Three clients that never read their large replies block the bulk reads of all others.

**Test.** `BuiltinProtocolTest.shouldLimitUnreadRepliesAndServeAWaitingReadOnceOneIsTaken`.
