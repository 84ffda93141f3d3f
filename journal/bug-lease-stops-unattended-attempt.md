# The cluster lease stopped an attempt 4 minutes after its coordinator's death

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** Remote trials must continue when the coordinator is killed. A trial of 290 s on an existing Redis cluster ended invalid.

**Cause.** Only the coordinator renewed the [lease](bug-stale-cleanup-hook.md).

**Fix.** After a minute, the agent renews it itself if every agent of the inventory approves. An agent approves only while no
coordinator is in contact with it. A coordinator treats an unreachable agent's lease as expired only if some agent has approved nothing
for 400 s, counted from that agent's start at most. That also covers a coordinator that was paused.

**Rejected.** A lease as long as the attempt would make a dead machine delay the campaign by that time. With approval by a majority, a
coordinator that reaches only a minority could never continue.

**Limit.** If the coordinator is dead and an agent is unreachable too, the attempt still stops after 4 minutes and keeps its findings:
its agents cannot rule out that a new coordinator uses the cluster through that agent. So does an attempt whose agent restarted. For the same
reason, an unreachable agent still delays one attempt by up to 400 s.

**Test.** `AttachedInventoryTest.agentRenewsTheLeaseAfterTheCoordinatorsDeath`, `ClusterLeaseTest` and `ClusterLeasesTest`. The first
fails without the renewal. `noLeaseExpiresWhileNoAgentReplies` covers a coordinator that reaches no agent.
