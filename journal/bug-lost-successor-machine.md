# The loss of two machines can give a safe profile a loss (open)

**Found by** the trial simulation: seed 2,300,833, which had guided no fix.

**How it showed.** Under safe semi-sync, the manager's machine was lost after a promotion, so the old primary was never demoted. The successor's machine was lost next.
The final read went to the old primary, and 1,727 writes that it lacked were reported lost. The round has `unplanned_database_fault`, `not_settled` and
`unread_primary`, but a loss makes the answer "no". The loss of a machine should cost only a rerun.

**Cause.** The read that ends a round counts even if its node is deposed and the successor is only out of reach.

**State.** No fix has been tried. The final read could fail as `harness_failed` when a silent successor's agent is lost. A read under load needs more, because its findings are
published before a silent machine counts as lost.

**Test.** `SuccessorRulesTest.lossOfASuccessorsMachineLosesNoWriteOfThatSuccessor`, an expected failure.
