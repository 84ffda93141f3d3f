# Check of the replaced tests

A model that wrote none of these changes read each against its version at 11a4a526.

| Test | Verdict |
|---|---|
| `AnswerRulesTest.unstartedControlIsAwaitedUntilItHasPassed` | Stricter. The old case expected "yes" although a planned control never ran. The new one expects "not yet" there, and "yes" once that control has passed. |
| `RoundLossTest.returningAgentReopensOnlyAnAttemptThatLacksItsLoss` | One case was lost, and is restored. `CampaignRebuildTest.resumeReopensNoAttemptWhoseAgentsHoldNothingNew` covers both cases without reopening. The replacement for the third began with a known loss, so `UnfinishedCampaignTest.returningMachineAddsItsFindingsToAnInvalidAttempt` now also begins with none. |
| `InterruptedCampaignTest` | The same pattern and later assertions. It waits for the exact count, because the first status rightly says "at least" while the losing round is unfinished. |
| `InventoryCampaignTest.stopsRunningTrialAtDeadlineWithPartialResult` | As strict, and the old test was wrong: with an estimate of 13 s per trial, a deadline of 15 s asserted that scheduling begins within 2 s. The simulated trials never finish, so the deadline still stops two running trials, and the third never starts. |
| `AttachedMysqlTest.attemptUsesOnlyItsOwnTableAndSessions` | As strict for what the load can send. It still requires that a repeated write is stored twice, and now also checks the logged values. It drops equal rows within one statement, which the table's new key rejects and no client sends. |
| `PacketFilterTest` | Stricter. A discarded connection must be reset, where 2 s of silence used to pass. Delivery is still required otherwise. |
| `PostgresqlRoundsTest` | Stricter. The three old cases remain, with a literal row count instead of a queried one, and four are new. |
