# One failed login cancelled the check of the term

**Found by** an independent tester (a model) of [stale-origin-reelection](stale-origin-reelection.md).

**Symptom.** A proxy in front of an existing Redis primary blocked the polls and held the load for 300 ms, while the node was re-elected without five keys. It also closed the next login.
The node acknowledged for 4 s more and was killed. The trial was a false `zero_loss`.

**Cause.** The worker tried one login for each gap in its acks, and ignored a failure, a timeout, and a login that a router sent to another node.

**Fix.** Each connection remembers the latest gap after which its term was read. While one is behind, `TermChecker` repeats the check on its route, one at a time, with a backoff from 100 ms to 1 s.
A login's timeout doubles from 2 s to 10 s. Connections without a term, such as PostgreSQL's under Patroni, need no check and no longer cause one.

**Cost.** One login a second per worker, while a route refuses logins and its earlier connections stay open.

**Still open.** If no login succeeds before the node dies, no new connection has an ack, which is the known issue `stale-origin-reelection`.

**Rerun.** The same trial is inconclusive, with `unread_primary`.

**Tests.** `StaleOriginTest.refusedCheckIsRetriedWithABackoff` and `checkThatReachesAnotherNodeIsRetried` failed without the fix.
