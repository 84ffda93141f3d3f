# A repeated restore read a node that its hook was reloading

**Found by** an independent tester (a model) of the [check before the restore hook](replica-damage-erased-by-restore.md). It was in no release.

**Symptom.** With an inventory, a controller that failed during the `restore` hook was followed by one that read the half-reloaded node and reported a false `damaged_node`.

**Cause.** The check asks its own agent whether the hook has started. It ran on the agent that the plan gives the node, but hooks run on the cluster's owner.

**Fix.** The owner's agent runs the check.

**Cost.** The owner reads all other nodes.

**Test.** `ClusterHooksTest.agentThatRunsTheRestoreHookChecksTheReplicas`.
