# A returning agent ran an old attempt's `cleanup_hook` during a later attempt

- **Found by** an independent tester (a model) of the connectors.
- **Symptom.** On an existing Redis cluster with two agents, the controller's machine was paused in attempt 1 and returned in
  attempt 2. It ran attempt 1's clean-up, which failed the cluster back. Attempt 2's failover was reported as `zero_loss` in a
  recovery of the same node, and nothing named the interference.
- **Cause.** An agent cleaned up whenever it stopped an attempt, however old. A partitioned agent could likewise still run the
  attempt's fault hooks, because the controller's own polls kept the attempt alive.
- **Fix.** An inventory's agent uses an existing cluster under a lease that the coordinator renews. The lease starts at a
  reading of the agent's uptime that the coordinator has already received, so a queued request extends nothing. At 240 s the
  agent stops the attempt and cleans up. From 270 s, or after a reboot, it defers the clean-up. Before each attempt and after
  the last, the coordinator has the reachable agents finish their earlier attempts. It waits for an unreachable one until
  400 s after its last renewal, when the hook's two minutes have passed too. A local agent gets no lease and cleans up as before.
- **Rejected.** Asking other agents fails in a partition. Waiting for a confirmation lets one dead machine end the campaign.
- **Cost.** With an inventory and an existing cluster: a lost agent, also one that is unreachable at the start of a run, delays
  one attempt by up to 400 s. An attempt [outlives its coordinator](lease-stops-unattended-attempt.md) only while all agents reply, and
  is not resumed on a rebooted machine.
  The agents' API has three new operations.
- **Limits.** An agent that returns after the run, with an expired lease, [cleans up](cleanup-awaits-next-run.md) once the
  agents and the cluster are idle. No other agent does so in its place. A hook or worker that was paused
  with its machine continues for about a second, until the agent kills it. The lease assumes that the uptime advances in a pause.
- **Test.** `ClusterLeaseTest`, `ClusterLeasesTest` and `AttachedInventoryTest.renewsTheLeaseAndRunsADeferredCleanupHookOnce`.
