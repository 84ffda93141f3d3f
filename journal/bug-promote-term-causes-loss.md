# The term of a `promote` step caused a loss

**Found by** an independent tester (a model), and reproduced on 4 async nodes under the built-in manager with `require_quorum: false`.

**Symptom.** A step promoted a node that the manager could not reach. Later steps killed that node and the primary, and the manager
elected another node in term 2.

| The promoted node restarts | With term 102 | With term 2 |
|---|---|---|
| In a step, on Redis | `loss` of 5,717 writes, attributed to the planned fault | `zero_loss` |
| In the restore, on Redis | `loss` of 19,921 writes in the next round, with `unplanned_database_fault` | `restore_failed` for the tester |
| In the restore, on PostgreSQL | An unplanned election | `restore_failed` |

**Cause.** [An earlier fix](bug-promote-duplicates-term.md) left 100 terms to the manager, so the promotion outranked a later election. The
node's return started another election, which on Redis it won with stale rows. The writes were really lost, but lossmeter's term caused that.

**Fix.** No terms are reserved. A target can still die with a term that the manager never saw, if no election follows. The rounds then end
before the restore, and the reason names the node.

**Cost.** Known issue `promote-shares-term`: the step and the manager can choose the same term, which gives `invalid` or `restore_failed`
instead of a loss that lossmeter caused.

**What remains** (`second-promote-target-outranks`). A step's second target gets the next term, which still outranks such an election. An independent tester (a model)
restarted both targets and lost 4,028 writes, where equal terms had lost none. Equal terms were not restored, because they give two primaries one term in every such step.

**Tests.** `FaultStepsTest.promoteStepDoesNotOutrankALaterElection`, `nodeWithHigherTermThanThePrimaryIsNotRestored` and
`promotedNodeWithLowerTermThanThePrimaryIsRestored`.
