# A silent primary's late ack widens the bounds if elections need no quorum

**Found by** the trial simulation: seed 6,080,336 broke `UNDISTURBED_COUNT_IS_EXACT`.

**How it showed.** After a link delay, the old primary acknowledged a write on a new connection, and lost power before it answered a poll.
The round had bounds of 1 to 271 and `unread_primary`. The bounds hold the true loss, but are wider than necessary.

**Cause.** The rules allow that the silent node was demoted and re-elected. `ElectionQuorum` rules that out from the other nodes' terms,
which needs `failover.require_quorum`. With that check disabled, the seed satisfies every invariant. So does campaign
seed 130,089, which fails in the same way.

**State.** Fixed by [ack origins](../ack-origins.md), because the old evidence could not decide. Without a quorum, a manager that reaches only the silent
node can elect it in the same process, and leaves no term on any other node. Polls and ack events are then the same as in this seed. Each further
source of evidence was checked against the seed's recording or the code, and no rule was built:

| Evidence | Why it cannot decide |
|---|---|
| The node's term after its restart | It never replies again in the seed's third round, which has the same needless bounds. An old disk also rolls a term back |
| The connection's process identity | An election does not restart the process |
| No `candidate_position` event for the node | `EventLog` only logs a failed write, so an absent event proves nothing |
| No step on the manager's links to the other nodes | That shows no injected fault, but not that the links worked |
| The ack follows the successor's promotion by less than the detection timeout | The polls date the promotion only to within 1.5 s, which is the seed's whole detection timeout. A switchover or a restart of the successor needs no timeout |

A fix needs new evidence: the node's term in each ack or connection, or the manager's highest term at the round's end.
The latter also needs its process identity at the round's start and end, because a restarted manager forgets a term that only the silent node has.
