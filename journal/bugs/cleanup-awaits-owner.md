# No other agent cleans up for an owner that never returns

**Found by** a review of the manual's caveats (by a model).

**Symptom.** The owner's machine is lost during a fault. The fault stays until the operator restores the cluster.

**Why no fix is possible.** No other machine can tell a dead owner from one that is paused or cut off, and that one's hook may be halfway through its work. lossmeter [fences the start of a hook](paused-owner-runs-hooks.md), but
nothing can fence the user's `ssh` commands. A second agent's clean-up could thus be followed by the rest of the fault, while the run took the cluster for healthy. A token in the cluster does not help: the hook does not check it, and the fault can lose it.
[Leases](../owner-agent.md) had the same gap behind a clock assumption.

**Result.** The run stops and names the remedy, as [the manual](../../docs/existing-clusters.md#the-owner-agent) states.
