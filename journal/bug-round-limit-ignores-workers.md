# An accepted `fault.count` did not fit into the ledger

A reading of the journal (by a model) suspected that the estimate of a round's decisions ignores the workers. `ledger dump` after
four varied `split-brain` rounds with 32 steps confirmed it: 16.9 KB per round with 2 workers and 23.5 KB with 20, where the estimate
for such rounds was 14.1 KB. These figures include the checkpoints, revisions and clock offsets that running findings now store. A trial
near the limit would have ended early, hours after its start.

The estimate is now 1.5 KB per step and node, and for each worker 200 bytes plus 22 per step. Counts above it are refused, and need
several trials. The controller keeps its own check. For memory, see [bug-controller-heap-with-many-clients.md](bug-controller-heap-with-many-clients.md).

Test: `RoundScheduleTest.acceptedRoundsFitIntoTheLedger`.
