# Three of 200,000 fresh seeds failed

**Found by** the trial simulation, on seeds 5,300,000 to 5,499,999 of 01d5f731.

| Seed | Invariant | How it showed |
|---|---|---|
| 5,354,128 | `FINDINGS_LIST_ONLY_TRUE_LOSS` | Two writes were listed as lost |
| 5,394,683 | `ZERO_LOSS_NEEDS_LOAD` | 124 acks for 177 scheduled writes |
| 5,400,126 | `FINDINGS_COVER_TRUE_LOSS` | Bounds of 184 to 184 for 231 lost acks |

Two were bugs of the product: a [paused target](paused-target-delays-step.md) and a [later round's loss](later-loss-shrinks-upper-bound.md).

**Seed 5,354,128 was an error of the simulated truth.** A deposed primary restarted after its successor's election and acknowledged two
writes. The successor served clients and was read without them, so they are lost by promise C23. `RoundLoss` ordered primaries only by
their start. It now also takes a lower term as earlier. The upper bounds must cover these acks too, and findings may list them.
`PrimaryRulesTest.successorLosesTheAcksOfAFormerPrimaryThatRestartedAfterItsElection` holds the unchanged rule.

**So was seed 5,523,053** (`EXCUSE_NEEDS_MACHINE_FAILURE`). The controller had moved to a ledger node's machine, whose disk then filled.
`FailureHistory` used the first placement, and saw only a ledger minority fail. It now follows the controller.

**Tests.** All four seeds are in `ShortSimulationTest`.
