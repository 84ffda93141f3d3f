# Acks after the last round's read counted as its failover

**Found by** the trial simulation.

**How it showed.** The rounds ended early through an unplanned failover. The last round's successor had acknowledged nothing before its read, but the round was `zero_loss`.

**Cause.** The last round also held the writes after its read, and `FailoverRules` accepted their acks.

**Fix.** Only acks up to the round's own read show its failover.

**Test.** `FailoverRulesTest.acksAfterTheLastRoundsReadShowNoFailover`.
