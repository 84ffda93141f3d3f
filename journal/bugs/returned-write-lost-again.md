# The last round was clean although it lost writes that had returned

**Found by** a reading of the rules (by a model), which suspected that a write that is only in a log in one round, and lost in a later one, counts in the wrong round.

**Finding.** The count is right: such a write counts once, in the first round whose primary did not return it. But if round 2's primary returned it and the final read
lacked it again, round 3 was `zero_loss`. The trial's verdict was `loss`.

**Cause.** The final read was compared only with rows that a read had found among its own round's writes. The property test's model had the same condition.

**Fix.** An acknowledged write that a settled primary returns again can disappear again, which is an anomaly of that round.

**Tests.** `OlderRowsTest.writeThatWasOnlyInALogCountsOnceAndLeavesNoLosingRoundClean` and `RoundsPropertyTest`.
