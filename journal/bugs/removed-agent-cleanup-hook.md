# Removing an agent from the inventory skipped the wait for its `cleanup_hook`

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** A new run acquired an existing cluster while a partitioned agent of the previous run still held its
  [lease](stale-cleanup-hook.md).
- **Cause.** A coordinator waited only for the agents of its own inventory.
- **Fix.** A coordinator tells every reachable agent which agents hold a lease, and which have released it. A later coordinator
  waits for a named holder outside its inventory as for an unreachable agent.
- **Cost.** One wait of 400 s after removing an agent that never confirmed its clean-up. The agents' API has three new operations.
- **Limit.** The list is in memory, so the new inventory needs a reachable agent of the old one that has not restarted since the grant.
- **Test.** `ClusterLeasesTest.waitsOnceForAHolderThatWasRemovedFromTheInventory`.
