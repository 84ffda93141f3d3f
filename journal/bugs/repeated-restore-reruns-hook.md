# A repeated restore ran an existing cluster's hook again

**Found by** a review of the fixes for failures of the harness (by a model).

**Symptom.** A machine of the harness went silent, or the controller restarted, while a rebuilt replica caught up. The restore was repeated, and its hook discarded the rebuild, or ran beside its first run.

**Cause.** Only one pass of the restore remembered that the hook had succeeded.

**Fix.** The owner agent remembers each round's run of the hook. A repeated request waits for that run, and starts another only if it failed. A decision in the ledger was rejected: it misses a
hook that is still running when the controller restarts. The agent's memory suffices, because the attempt ends with its owner.

**Cost.** None.

**Test.** `ClusterOwnerTest.repeatedRestoreRunsItsHookAgainOnlyAfterAFailure`.
