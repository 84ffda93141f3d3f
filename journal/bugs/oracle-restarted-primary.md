# The oracle miscounted a primary that restarted empty

**Found by** a directed trial of a development build, in which lossmeter counted 22,482 lost writes and the oracle 20,090. Async
Redis with `restart_as_primary` ran eight rounds of: stall the primary's peers, kill it, wipe it, restart it, wait up to 100 ms, and
reset its clients' links. That trial's files were not kept, so it was run again.

The oracle had two defects.

| Symptom | Cause | Fix |
|---|---|---|
| Too low a total | The tap rounds a cut's time down by up to 250 ms, so a read of the restart was compared with the dumps of the killed process | A read follows the first ack of the newest connection that carried a write before its cut |
| A true loss of 6,746 in a round with bounds of 3,765, although both totals were 61,100 | A node that returned without a promotion had to hold only its own acks. The 2,981 acks of its predecessor counted a round later | It must also hold every ack from before its last promotion |

**Tests.** `EvidenceChecksTest.matchesAReadWithTheRestartThatAcknowledgedItsWrites` and
`requiresOfAPrimaryThatReturnsTheAcksFromBeforeItsPromotion`.

With both fixes, eight further rounds had no violation, and both counted 19,606. Only the unit test reproduces the low total, which
needs a restart within 250 ms. So lossmeter's 22,482 was most probably right.
