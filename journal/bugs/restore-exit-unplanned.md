# The restore's own failed start made the next round inconclusive

**Found by** an independent tester (a model) of the built-in database.

**How it showed.** After `wipe: corrupt`, the restore started the node, saw it exit and rebuilt it. The next round had
`unplanned_database_fault`.

**Cause.** The agent counted every exit that it had not signalled.

**Fix.** For every adapter, the exit of a process that a running restore has started is planned if the process was never ready, or if
that restore starts another one. The restore reports the damage itself. These still count: an exit by another process's signal, that of a process from
before the restore, a crash after a successful start that the restore does not repair, and any exit after the restore.

**Tests.** `InducedExitTrialTest.failedStartInTheRestoreLeavesTheNextRoundConclusive`, `InducedExitsTest`.
