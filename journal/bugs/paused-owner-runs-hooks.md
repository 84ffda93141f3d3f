# A replaced owner could still start hooks

**Found by:** a review of the manual's caveats (by a model).

**Symptom.** An owner that was paused or cut off, and then replaced, could inject its fault into its successor's attempt. The leases of 0.3.0 had prevented that.

**Cause.** [The owner](../owner-agent.md) needed nobody's permission.

**Fix.** Before each hook of a step or restore, the controller needs a majority of the attempt's agents to report the attempt as active. A new run stops it on every agent that it
reaches. Unlike a lease, this needs no clock and no live coordinator.

**Cost.** One round trip before each hook. An attempt on two agents starts no hook without the other one, and an attempt on one agent is not fenced. Nor is a pause between the replies and the hook's start.

**Test.** `ClusterHooksTest.ownerThatMayHaveBeenReplacedStartsNoHook` and `silentMinorityOfTheAgentsPreventsNoHook`.
