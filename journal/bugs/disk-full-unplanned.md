# The exit that a `disk-full` step causes counted as unplanned

**Found by** an independent tester (a model) of the built-in database.

**How it showed.** `disk-full` on the primary was `inconclusive` in every round: "database-1 exited without a fault step".

**Cause.** A disk error ends a built-in node, and the agent took an exit for planned only if it had sent the signal itself.

**Fix.** `InducedExits` accepts the exit of a database node whose last logged error is the step's own refusal of a write. It also accepts a
failure of the first start after a `wipe`; that `restart` step is still `fault_missed`. An exit by a signal and a disk that is really
full stay unplanned. Marking the process when the step begins was rejected, because it would hide any later crash of a node that
never wrote.

**Tests.** `InducedExitTrialTest`, `InducedExitsTest`, `DiskFaultTest.killFromOutsideAfterAWipeIsUnplanned`.
