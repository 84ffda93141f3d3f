# A late marker or an uncovered write verified a restarted primary

**Found by** the trial simulation: seed 5,532,326 broke `TRUE_LOSS_IS_WITHIN_BOUNDS`.

**How it showed.** A primary restarted after a power cut without two of its acks, and served for 0.3 s. Its successor had both. The
bounds were 19 to 19 for 21 lost acks. It was shown only in virtual time.

**Cause.** The controller's link to the clients was stalled, so they took the fault's second marker after the restart's acks. The rules
took every write up to that marker as earlier than the restart, which then seemed to have served no client.

A related error: a primary that restarted beside its successor was proven by the writes of its later tenure alone, such as one uncovered
write, although it had served before.

**Fix.** If an ack run may be the new primary's, only a step's first marker precedes its acks. The same holds for a restart in a gap of the
polls. A proof from a linear log covers the writes since the promotion.

**Cost.** Such a round gets `unread_primary`.

**Tests.** `PrimaryRulesTest.lateMarkerHidesNoAcksOfARestart` and `uncoveredWriteDoesNotVerifyARestartThatServedBesideItsSuccessor`, both
seen to fail. The seed is in `ShortSimulationTest`.
