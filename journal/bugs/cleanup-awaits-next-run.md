# An agent that returned after the run did not run `cleanup_hook`

**Found by** a comparison of the manual with that of 0.2.0 (by a model).

**Symptom.** After a reboot or a long pause, the cluster stayed as the fault had left it until the next run.

**Cause.** Only a coordinator could allow a clean-up after the [lease](stale-cleanup-hook.md) had expired.

**Fix.** The agent stores its inventory, and checks about every 30 s whether it may clean up:

| Condition | Excludes |
|---|---|
| Every agent of that inventory, and every lease holder that one of them knows, has no coordinator, active attempt or other recent lease | A later run that shares an agent, even if its coordinator is dead |
| A node replies, and none that replies has sessions or polls of an attempt | A run that shares no agent |
| Each of those agents has stored its approval | The next attempt: a coordinator treats the approval as a lease, and checks again after its grants in case it was paused |

**Rejected.** Approvals alone: a sole agent that was replaced would approve its own clean-up during its successor's attempt.

**Cost.** Three operations in the agents' API, one optional adapter method, and one more durable write per agent and attempt. An agent
that cleaned up in this way and is then removed or unreachable delays one attempt by 400 s.

**Remainder.** The hook still waits while one of those agents or every node is unreachable (`cleanup-awaits-next-run`), because a later
attempt could cause the same silence. So it does with an adapter that lacks `isNodeInUse`, or a Redis node that gets a new connection
every second. Runs that share no agent never excluded each other: one can start while the hook runs, and on MySQL it is visible only
with the same account or the `PROCESS` privilege.

**Tests.** `AttachedInventoryTest.rebootedAgentCleansUpWithoutACoordinator` and `ClusterLeaseTest.cleansUpAfterALongPauseWithoutACoordinator`,
which failed without the fix. Further cases of `ClusterLeaseTest` and `ClusterLeasesTest`, and `NodeUsageCheck` on five servers, cover the conditions.
