# A failed `cleanup_hook` was only in the agent's log

**Found by:** a review of the manual's caveats (by a model).

**Symptom.** The command printed nothing, and a campaign went on with a cluster that could still have its fault.

**Cause.** The agent caught the failure, and no reply carried it.

**Fix.** The agent remembers it until one run has been told. The coordinator asks before each attempt and after the last, prints it, and starts no further attempt.

**Cost.** A hook that fails now and then now interrupts a campaign. A single trial keeps the exit code of its verdict. A restart of the agent forgets a failure that no run has seen.

**Test.** `ClusterOwnerTest.failedCleanupIsReportedToOneRun` and `ClusterOwnersTest.failedCleanupStopsTheRunAndIsLogged`.
