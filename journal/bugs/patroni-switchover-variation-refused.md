# Patroni refused one variation of `switchover`

**Found by:** an independent tester (a model) who followed the manual for Patroni.

**Symptom.** `switchover is not possible: no good candidates have been found`. The round was `fault_missed`, and the stall lasted until `failover.deadline`. By the weights, 3 of 8 rounds drew it.

**Cause.** The variation stalls all links from the primary to the replicas, and then asks for a switchover. Patroni's leader first queries each candidate's REST API over those links.

**Fix.** The variation needs a tool that promotes a disconnected replica, as other variations already did. Sparing the REST API was rejected, because no real outage does that.

**Measured.** Eight varied rounds under Patroni were all `zero_loss`, with at most 7.8 s of downtime.

**Cost.** A seed draws other rounds of `switchover` under Patroni than before.

**Test.** `StackTest.switchoverFollowsAStallOnlyIfTheToolAcceptsIt`.
