# A restarted agent forgot the lease holders

**Found by:** a reading of the code (by a model), and reproduced in the agent's test.

**Symptom.** After its restart, an agent listed no holders. A coordinator whose inventory omitted a holder would not have waited for
its [lease](stale-cleanup-hook.md), so two attempts could have used one existing cluster.

**Cause.** The list was only in memory.

**Fix.** The agent stores it in `lease-holders.json`.

**Cost.** Two durable writes per agent and attempt on an existing cluster.

**Test.** `ClusterLeaseTest.listsLeaseHoldersUntilTheirRemoval` now restarts the agent. It failed with the fix disabled.
