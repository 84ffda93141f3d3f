# An accepted `fault.count` did not fit into the ledger

A reading of the journal (by a model) suspected that the estimate of a round's decisions ignores the workers. `ledger dump` after
four varied `split-brain` rounds with 32 steps confirmed it: 16.9 KB per round with 2 workers and 23.5 KB with 20, where the estimate
for such rounds was 14.1 KB. These figures include the checkpoints, revisions and clock offsets that running findings now store. A trial
near the limit would have ended early, hours after its start.

The first fix raised the estimate. A comparison with the manual of 0.2.0 (by a model) showed that it refused inputs which that version
accepts: 1,139 plain rounds instead of 1,287.

The controller now compresses each decision, and `ledger dump` expands it. In four varied `split-brain` rounds, that gave 24,305 bytes
instead of 61,269 with 2 workers, and 27,773 instead of 92,496 with 30. The estimate of 0.2.0 applies again. Half of it is left for
the workers, at 20 bytes plus 3 per step each. Only about 100 workers or more lower the limit, and the rounds beyond it did not fit in
0.2.0 either. Sizes above 30 workers are extrapolated. The cost is one zlib call per decision, which was not timed. The controller keeps its own check. For memory, see [controller-heap-with-many-clients.md](controller-heap-with-many-clients.md).

Tests: `RoundScheduleTest.acceptedRoundsFitIntoTheLedger`, `RoundDrawTest.refusesMoreRoundsThanTheLedgerHolds` and
`RoundsTest.decisionsGrowLinearlyWithTheRounds`. Each failed without the fix.

A real trial of 1,287 plain `kill-9` rounds with 2 workers was stopped after 135 clean ones. Each took 3,293 bytes instead of 6,380,
so all would take about 4 MiB. That is 58% of the estimate, so the margin near 100 workers is small.
