# The check before a restore guessed the order of an application's commits

**Found by** an independent tester (a model), by reading the [fix for reordered commits](reordered-commit-false-damage.md). Neither form was seen in a run, or was in a release.

**Symptom.** A log that ended between two reordered commits just at the fault gave a false `damaged_node`: on the faulted primary, or on a replica that stopped between two workers' markers.
Conversely, a restore repaired rows without a report if they were written during the fault, or if the replica had stopped before it.

**Cause.** A later row of the same client was taken as proof that a node was past a gap, and only the rows from before the fault's marker were checked.

**Fix.** A row of the current round is missing only if the node has a probe that provably follows it. The controller derives such pairs of rows and later probes:

| The application's rows | The later probes |
|---|---|
| Those of earlier rounds, and those acknowledged before the window's marker or a step's, up to the fault | The first client's after that marker, because it shares the application's worker. Other clients' after a step's second marker |
| Those that the faulted primary acknowledged, and the settled one has | One that the faulted primary acknowledged and the settled one lacks, or one that a successor acknowledged |
| All that were acknowledged, and that the settled primary has | One beyond the round's read, on a node with exactly the primary's probes of the round and no abandoned write |

With `load.retries`, a probe may be on two primaries, so fewer of them count.

**What no fix can cover** (`damage-without-evidence`). The ledger does not record whether an ack preceded a probe between two markers. On a node that ends there, a damaged table and a log that ends between two
reordered commits leave the same rows. MySQL's and MariaDB's own restore still checks every node that can catch up, by GTIDs.

**Cost.** A gap in the last rows before the fault is no longer reported on a former primary that has no later probe and no abandoned write. A node that lags or has diverged is read twice more if it lacks any of the round's rows.

The first version overflowed the count of its open-ended ranges with two clients, which failed every such restore. The first real trial showed that.

**Tests.** In `SharedHistoryTest`: `logThatEndsBetweenReorderedCommitsIsNotDamaged`, `probeOfAnotherWorkerCanPrecedeTheApplicationsMarker`, `replicaThatStoppedBeforeTheFaultMustHaveTheRowsOfItsLastMarker`,
`nodePastTheForkMustHaveWhatTheFaultedPrimaryAcknowledgedDuringTheFault` and `nodeThatFollowedBeyondTheReadMustHaveEveryAcknowledgedRow`.
