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

A second model read every changed or removed line of the tests in `checker/` and `harness/simulation`. Changes that are not listed only follow a signature or move code.

| Test | Verdict |
|---|---|
| `ZERO_LOSS_NEEDS_LOAD` | Weaker, and restored. Its window began at the restore's confirmation, which hid the stall of seed 1,032,673. The new requirements of a steady second and of offers stay. |
| `FINDINGS_COVER_TRUE_LOSS` | Weaker, and [restored](bug-simulation-exemptions.md). |
| `FINDINGS_AGREE_WITH_RESULT` | It skipped the counts of the final revision, and now checks them. |
| `RoundsTest.olderRowsThatAPrimaryLacksCauseOneCompleteReadAndALossInItsRound` | Weaker, and restored: it checked only each round's last version. |
| `EFFECT_LASTS_UNTIL_REACTION` | Stricter: it covers varied rounds. Seed 128,490 had taken the end of one node's apply stall for that of every stall. |
| `FailureHistory`, `RoundLoss`, `GroundTruth.recordRead` and `recordMachineFailure` | Stricter: each lost or narrowed an exemption. A trailing round ends its predecessor at that one's read, and both are checked. |
| `TrialChecker.findInitialPrimary` | As strict: a failover must replace the primary that had the load. |
| `SimulatedWorker` | As strict. A slot without a reservation is dropped instead of skipped, as in the real worker. |
| `PrimaryRulesTest`: `onlyTheNextTermExplainsFinishedAcksOfASilentReplica`, `markerRevealsAcksOfASilentNodeThatMayHaveBegunAnotherTenure` | One old case of each now expects no hidden tenure, rightly: one process and one election leave no term for it. New cases keep the old expectation for a skipped term and for no terms. |
| `PrimaryRulesTest.acksOnANewConnectionRevealATenureIfAStepAllowedARestart` | As strict with retries. Without them, the markers show that every ack preceded the restart, and the boundary is checked on both sides. |
| `PrimaryRulesTest`: `readOfADeposedPrimaryDoesNotVerifyItsSuccessor`, `deposedPrimaryIsNoNewPrimaryBeforeItsRestart` | The old tests expected a [false loss](bug-deposed-primary-read-as-new.md) or its bounds. Every input remains, with exact bounds. |
| `PrimaryRulesTest`: `restartIsUnverifiedWithoutAWorkersEvents`, `positionOfAResumedTenureProvesNothing` | Stricter: a second exit now leaves a node unverified, and each has a further case. |
| `SampleRulesTest` | Stricter. A failure after the last read no longer excuses that round, and the old expectation moved to the trailing round. |
| `LinkRulesTest`, `RoundsModel`, `MachineFailureTest` | Stricter: they need both agents' reports, follow a returned ack, and allow 10 s less. |
| `MysqlRoundsTest.readsNewRowsAndRestoresADivergedPrimary` | Was weaker, and is restored. An added catch-up avoided the rewind, after which deleted rows must also be reported. The old body passes. |
| `ServerDifferentialTest` | Stricter. `skip_replica_start` and `log_slave_updates` must now equal the direct server's values too. |
| `MysqlFenceTest`, `MysqlReplicationTest`, `OlderRowCountTest`, `ReplicationFiltersTest`, `SqlWriteConnectionTest` | As strict. Code moved into helpers or gained arguments; the old inputs and assertions remain. |
| `BinlogDecoderTest`, `MysqlInspectionTest`, `MysqlProcedureTest`, `MysqlSettingsTest` | As strict. Up to 811da74a, cases were only added. |

Independent testers (models) read the later changes. The unlisted ones were as strict or stricter, except that `AttachedMysqlTest` and `MysqlReadTest` now retry set-up, as the controller does.

| Test | Verdict |
|---|---|
| `SuccessorRulesTest.lossOfASuccessorsMachineLosesNoWriteOfThatSuccessor` (011d5269) | Removed, justified. It was an expected failure, and such a recording is now invalid, so its two reasons no longer apply. `UnreachableSuccessorsTest`, `UnreachableSuccessorTest` and seed 2,300,833 replace it; its own recording is no longer reconciled by a test. |
| `FINDINGS_COVER_TRUE_LOSS`, `RoundLoss` (f0b88667) | Stricter. The exemption no longer depends on the product's findings: the truth puts a hidden ack in the first round whose decided read lacked it. |
| `FINDINGS_AGREE_WITH_RESULT` (f0b88667) | Stricter. It adds final revisions (if one recording was written), and published loss within the committed lower bound. |
| `SimulatedRecording`, skipped rows (f0b88667) | Justified, but a narrower model. A read skips only rows that the cursor's primary held, which is the adapter contract. The simulation now assumes that contract, so only adapter tests can catch a breach. |
| `PublishedFindingsTest.lossOfTheFinalReadOutlastsALedgerThatFailsBeforeTheCommit` (f0b88667) | As strict. The set-up moved into a helper. |
| `ZERO_LOSS_NEEDS_LOAD`, `GroundTruth` (f75547d4) | Stricter. The load window no longer restarts at the restore's confirmation. |
| `FINDINGS_LIST_ONLY_TRUE_LOSS` (f75547d4) | Weaker, justified. It also allows acks that a later primary lacked when it served a client whose ack never reached the ledger. Those writes were really missing on a serving primary. |
| `TrialEnvironment.listPrimaries` (3dd13a1d) | As strict, justified. After a machine failure the truth still takes one primary, now that of the highest term rather than the latest start. It does not check that the omitted old-term primary served no client, which is the journal's reason. |
| `SimulatedClient` (2811eaaf) | As strict, justified. The truth observes a promotion before it attributes an ack of the same event. |
| `RoundsTest.olderRowsThatAPrimaryLacksCauseOneCompleteReadAndALossInItsRound` (09b6df1d) | Stricter. It checks every published version. |
| `AckObserverTest.startsARunForAConnectionThatMayReachANewProcess` (09b6df1d) | As strict. Only an argument was added. It passes an empty identity, so the commit does not test the new detail. |
| `FakeWorker`, `SimulatedWorker` (9b5492df) | As strict. No assertion changed. `SimulatedWorker` never reports stalled replies, so random seeds do not reach the new rule. |
| `EvidenceRulesTest`, `RoundsBuilder` (3dd13a1d, 2811eaaf) | As strict. Helpers pass new fields, and cases were only added. |
| `ShortSimulationTest`, `FakeAgent` (a28e671f, 7c32e46c and others) | Stricter. Seeds were only added, and the new reply delay defaults to 0. |
| `HtmlReportTest`, summary (c48c8f63) | As strict, justified. The old pattern credited the control with a fault that it had not run. |
| `NodeReturnTest.nodesReturnToABlockedPrimaryOnlyAsReplicas` (700a7e3d) | As strict, justified. Both old cases keep their expectations under Patroni. The blocked `external` case is reversed, because the restart itself lost writes. The unblocked `external` case was gone, and is restored. No case uses Sentinel, where the bug showed. `FakeTrial` now creates one manager process per tool. |
