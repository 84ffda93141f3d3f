# A worker's lost events widen the bounds of an earlier unread round

**Found by** the campaign simulation: seed 130,488 broke `FINDINGS_AGREE_WITH_RESULT`.

**How it showed.** A round's running findings had bounds of 0 to 110 with `unread_primary`. A worker's machine was replaced in the next round,
and the recording gave that first round 0 to 797.

**Cause.** Without a worker's events, any restart may have served unseen, unless `primariesVerified` is set. That flag is false after any
`unread_primary`, even one with an unrelated cause. With this rule disabled, the seed satisfies every invariant.

**State.** Open as `lost-events-widen-bounds`, with an expected failure in `ShortSimulationTest`. No fix was tried. The controller would have to
record separately that the complete events showed no unobserved ack run.
