# A silent primary's late ack widens the bounds if elections need no quorum

**Found by** the trial simulation: seed 6,080,336 broke `UNDISTURBED_COUNT_IS_EXACT`.

**How it showed.** After a link delay, the old primary acknowledged a write on a new connection, and lost power before it answered a poll.
The round had bounds of 1 to 271 and `unread_primary`. The bounds hold the true loss, but are wider than necessary.

**Cause.** The rules allow that the silent node was demoted and re-elected. `ElectionQuorum` rules that out from the other nodes' terms,
which needs `failover.require_quorum`. With that check disabled, the seed satisfies every invariant. So does campaign
seed 130,089, which fails in the same way.

**State.** Open as `late-ack-without-quorum`, with an expected failure in `ShortSimulationTest`. No fix was tried. The node's term after its
restart could serve as evidence, but only where no fault can roll its disk back; a wrong rule would allow a false `zero_loss`.
