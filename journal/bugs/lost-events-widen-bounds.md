# A worker's lost events widen the bounds of an earlier unread round

**Found by** the campaign simulation: seed 130,488 broke `FINDINGS_AGREE_WITH_RESULT`.

**How it showed.** A round's running findings had bounds of 0 to 110 with `unread_primary`. A worker's machine was replaced in the next round,
and the recording gave that first round 0 to 797.

**Cause.** Without a worker's events, any restart may have served unseen, unless `primariesVerified` is set. That flag is false after any
`unread_primary`, even one with an unrelated cause. With this rule disabled, the seed satisfies every invariant.

**Fix.** Once a finished round has every worker's events, the ledger records its unverified primaries, each with its node and count
(`unverified_primaries`), beside `primaries_verified`. If events are lost later, every rule still runs again, and each recorded primary that
it no longer finds is added with its count. Before, such a primary vanished with its events unless the round had a restart.

**Failed attempt.** Marking a round only if its unverified primaries were the same without any event. The seed still failed, because its 110 writes
depend on an ack run. For the same reason the flag alone would be unsound: the round would become clean once that run is lost.

**Cost.** A few bytes per unread round, and one more evaluation of the rules when it ends. A primary whose count only shrinks without
the events is counted twice in the upper bound.

**Tests.** `MissingEventsTest.unreadRoundKeepsItsBoundsIfItsEventsAreLostLater`, and the seed in `ShortSimulationTest`, which failed before.
