# The cluster lease stopped an attempt 4 minutes after its coordinator's death

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** Remote trials must continue when the coordinator is killed. A trial of 290 s on an existing Redis cluster ended invalid.

**Cause.** Only the coordinator renewed the [lease](stale-cleanup-hook.md).

**Fix.** After a minute, the agent renews it itself if every agent of the inventory approves. An agent approves only while no
coordinator is in contact with it. A coordinator treats an unreachable agent's lease as expired only if some agent has approved nothing
for 400 s, counted from that agent's start at most. That also covers a coordinator that was paused.

**Rejected.** A lease as long as the attempt would make a dead machine delay the campaign by that time. With approval by a majority, a
coordinator that reaches only a minority could never continue.

**Test.** `AttachedInventoryTest.agentRenewsTheLeaseAfterTheCoordinatorsDeath`, `ClusterLeaseTest` and `ClusterLeasesTest`. The first
fails without the renewal. `noLeaseExpiresWhileNoAgentReplies` covers a coordinator that reaches no agent.

## An unreachable agent still stopped it

**Found by** a comparison of the manual with that of 0.2.0 (by a model). With a dead coordinator and one unreachable agent, the attempt
still stopped after 4 minutes, and the manual had gained that exception.

**Fix.** The rejected option is the only one that keeps the promise, because an isolated holder cannot distinguish a dead coordinator
from one that starts the next attempt. A lease now has a term that lasts until the attempt's deadline, during which its agent renews it
without approvals. A coordinator waits for the term of an unreachable holder. If no agent knows that term, it assumes that of its own
attempts. This wait does not count toward the 10 minutes without a usable machine.

**Cost.** On an existing cluster, an unreachable agent delays one attempt of each run by about an attempt's deadline plus 4 minutes,
instead of 400 s. By calculation, that is half an hour for a minute of load and one hook. An agent that held no lease costs nothing
once it is removed from the inventory.

**Remainder.** That assumption is too short if the earlier attempt had a longer term, and every reachable agent missed its grant. Two
attempts can then overlap (`unknown-longer-lease`). Only an unbounded wait would exclude that.

**Tests.** `ClusterLeaseTest.renewsItsLeaseWithoutApprovalDuringItsTerm` and `ClusterLeasesTest.waitsOnceForTheTermOfAnUnreachableHolder`.
Both failed with the fix disabled.

On a real Redis cluster with six agents, the coordinator and an idle agent were ended after 30 s. The attempt finished its 320 s of
load, and a rebuild collected its 32,001 acks. The next attempt announced a wait of 1,429 s for that agent.

## The term was reverted

That overlap on a user's cluster is worse than an attempt that stops early and keeps its findings. The terms, their tests and the
longer wait are gone, so an unreachable agent again delays a run by 400 s.

**Rejected.** A term only if every agent has stored it: an agent that was replaced or lost its disk still knows none, and one dead
agent would break the promise as before. A fixed maximum term: every dead agent would cost that wait, and longer attempts would still stop.

**Open.** With a dead coordinator and an unreachable agent, the attempt stops after 4 minutes (`unattended-lease-expires`, in
`ClusterLeaseTest.unreachableApproverPreventsTheRenewal`).

## Why no protocol among the agents can fix it

Agent H runs an attempt. Agent U has been unreachable since before its grant, and the coordinator dies.

| History | Events | Required |
|---|---|---|
| 1 | U is dead | H finishes the attempt, however long it is |
| 2 | H is dead. A new coordinator reaches U | It starts an attempt after a bounded wait |
| 3 | Both are alive but partitioned. A new coordinator reaches U | No overlap |

H receives the same messages in 1 and 3, and the new coordinator in 2 and 3. The first two requirements therefore violate the third.
H and U may each be a group of agents. The lease gives up the first, which costs one rerun and no finding.

A developer (a model) considered two ways to narrow it, and built neither:

- **Majorities.** A night that reaches only a minority could not run. Removing the dead agents from the inventory would make that
  minority a majority, and allow an overlap that is impossible today.
- **A lease in the cluster,** such as a session of H on each node. The argument does not exclude it while both sides reach the nodes.
  But faults stop nodes. If H dies with most of them stopped, no successor could start the attempt whose `cleanup_hook` restores them.
