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
| `FINDINGS_COVER_TRUE_LOSS` | Weaker, and [restored](bugs/simulation-exemptions.md). |
| `FINDINGS_AGREE_WITH_RESULT` | It skipped the counts of the final revision, and now checks them. |
| `RoundsTest.olderRowsThatAPrimaryLacksCauseOneCompleteReadAndALossInItsRound` | Weaker, and restored: it checked only each round's last version. |
| `EFFECT_LASTS_UNTIL_REACTION` | Stricter: it covers varied rounds. Seed 128,490 had taken the end of one node's apply stall for that of every stall. |
| `FailureHistory`, `RoundLoss`, `GroundTruth.recordRead` and `recordMachineFailure` | Stricter: each lost or narrowed an exemption. A trailing round ends its predecessor at that one's read, and both are checked. |
| `TrialChecker.findInitialPrimary` | As strict: a failover must replace the primary that had the load. |
| `SimulatedWorker` | As strict. A slot without a reservation is dropped instead of skipped, as in the real worker. |
| `PrimaryRulesTest`: `onlyTheNextTermExplainsFinishedAcksOfASilentReplica`, `markerRevealsAcksOfASilentNodeThatMayHaveBegunAnotherTenure` | One old case of each now expects no hidden tenure, rightly: one process and one election leave no term for it. New cases keep the old expectation for a skipped term and for no terms. |
| `PrimaryRulesTest.acksOnANewConnectionRevealATenureIfAStepAllowedARestart` | As strict with retries. Without them, the markers show that every ack preceded the restart, and the boundary is checked on both sides. |
| `PrimaryRulesTest`: `readOfADeposedPrimaryDoesNotVerifyItsSuccessor`, `deposedPrimaryIsNoNewPrimaryBeforeItsRestart` | The old tests expected a [false loss](bugs/deposed-primary-read-as-new.md) or its bounds. Every input remains, with exact bounds. |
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

Four more independent testers (models) read the changes after 9d845424. Three gaps that they name are closed since: an unreadable file's link to the verdict (8bee2f98),
the bounds of the controller's stop (52059cec), and the survivor's link stall (dd983f2e).

| Test (commit) | Verdict |
|---|---|
| `ConfigurationInspectorTest.recordsAnUnreadableFileOfTheDataDirectory` (5fa2947d) | Weaker as a guard against a false `zero_loss`. The behaviour changed on purpose, and the exact list of unread files is asserted. But the refusal covered the whole path, while `EvidenceRulesTest.unreadServerFileRulesOutZeroLoss` inserts `UNREAD_FILES` by hand: neither test covers the link in `ServerInspection:57-60` or the plan's `unread_files` |
| `ConfigurationInspectorTest.refusesAFileWithoutQuotingSecrets`, `replicatefrom` (5fa2947d) | As strict. The async shared file is accepted on purpose; two rows and a new test assert both sides of the new boundary |
| `MysqlInspectionTest.unreadablePersistedVariablesNeedAListedCopy` (abd02d8d) | Weaker for the same missing link as in the first row. It does assert the `unread` change on every node |
| `StartupSqlTest`, audit INSERT (1302d026) | As strict for the intended rule: one row moved to the accepted ones, and five refusals and the `init_file` INSERT were added. A plain `SELECT` from a view is now accepted, so the retained `configuring_view` row covers only `SET` |
| `MysqlFenceTest`, trigger `contains("KILL")` (1bffb113) | As strict: same assertion, and the trigger matches a superset. The new leader-first test is stricter. The older test does not assert that its trigger fired |
| `AttachedSetupTest`, applier's account (0d5c6401) | Stricter: `Last_SQL_Errno` must be 0 instead of 0, 1227 or 1142, no probe table may exist, and both refusals and the final attach are asserted |
| `SqlWriteConnectionTest.creditsAHeldCommitToTheNodeThatThePoolerSentItTo` (97cb5ccf) | Stricter: the former case is unchanged, and a restart of the same node is added |
| `UserVariablesTest` (344ca1d8), `RedisReplicationTest` (e4c33a42), `RedisAttachTest` (e3ba1688), `PostgresqlDialectTest` and `SlotCountersTest` (889b06a5) | Stricter: additions only |
| `MysqlConnectorTest` (c5a3c902), `ParameterCheckTest` (3b780298), `PatroniCasesTest` (e705fae8), `PatroniRestoreTest` (ad341ebd), `StackTest` (425e7d8b), `ServerDirectoryTest` (1339b9ac) | Stricter: no assertion was changed or removed |
| `PostgresqlReplicationTest.startBlockedCommit` (29a54e14) | As strict: the same wait, extracted |
| `ExternalWindowTest.idleTimeBeforeAPartitionShowsWithAnOverstatedDetectionTimeout` (29a54e14) | Stricter: an expected failure became over 4,500 ms in three cases. The scenario differs, and the remainder stays an expected failure |
| `ExternalWindowTest.positionsDoNotPostponeAPartitionThatDropsOnlyConfirmations` (29a54e14) | Stricter: a plain assertion with the same limit. The fake now supplies the waiting commit, which each adapter's test checks on a real server |
| `AttemptPollTest` (c8e34682, 0c34703f) | Stricter: the full-disk rows keep their values and now pass through `AttemptSupervisor.findEnd`; the slow-agent test only moved; two tests are new |
| `RedisFilesTest` (a1d2d966, 453ff878, 5363ad25) | Stricter: no row was removed, and the exact list of overridden names has one more secret. Its former input, `requirepass` without `masterauth`, is now asserted as refused |
| `StateStoreTest` (7f006d29) | Stricter: `writeSegments(3)` equals the former loop, with the same part size and assertions, and `openStore` still fails on a reported corruption. Four tests are new. The other former tests now use small parts instead of the default size |
| `SimulatedFleet` (3247dcca, 8b715b46) | As strict: a fixture without assertions. `countStoredAttempts` still covers each agent's current registry |
| `AttachedInventoryTest` (6be6548d, 10a27750) | Stricter: the former test has the same arguments and assertions, and two are new. Its cluster now always has a `cleanup_hook`, so this class no longer covers a cluster without one |
| Oracle's `PrimaryLosses` (5cc171a6) | Stricter: for a promoted period the set is identical, because the missing writes were already limited to those sent before its start. For a node that returns unpromoted, it is a superset |
| `EvidenceRulesTest.slowStartMustNotCostAPrimaryItsRole` (d05ca912) | Stricter. The row "7000, 9500" is a 2.5 s start and now requires `fault_interrupted`; two new rows fix the 2,000 ms boundary |
| `HarnessObservationTest`, two stall tests (0002e9bf) | As strict. The same cases assert `stalledSteps` instead of `droppedMillis >= 500`, and the new `stallOfEveryReplyIsUnderLoad` ties that field to `under_load` |
| `EvidenceRulesTest`, `HarnessObservation` constructors (0002e9bf, d1f094c4) | As strict. Only empty lists were added |
| `DirectedSimulationTest.outageOfEveryWorkerAtAStepIsUnderLoad` (0002e9bf) | Stricter. One more scenario, same assertion |
| `SimulatedClusterPort.findUnconfirmedCommit` (d1f094c4) | As strict: no invariant changed. It now reports "unsupported", so the seeded simulation never applies the new idle-primary rule to semi-sync or sync |
| `ExternalWindowTest.idleTimeBeforeAPartitionShowsWithAnOverstatedDetectionTimeout` (29a54e14) | Stricter. An expected failure became three assertions of over 4,500 ms instead of 500. The scenario moved to `failover.manager=external`, where a timeout can be overstated; the remaining case is still an expected failure |
| `ExternalWindowTest.positionsDoNotPostponeAPartitionThatDropsOnlyConfirmations` (29a54e14) | Stricter. An expected failure became an assertion with the same bound. Its input gained a waiting commit, so the old input, which an adapter without `findUnconfirmedCommit` gives, is no longer tested there |
| `PostgresqlReplicationTest.startBlockedCommit`, `FakeAgent.runHook` (29a54e14) | As strict. The same wait became a helper, and the hook still ends at once by default |
| `RoundDrawTest.refusesMoreRoundsThanTheLedgerHolds` (2bae681b) | As strict. Still an exact boundary, at 1,287 because decisions are compressed |
| `RoundScheduleTest.acceptedRoundsFitIntoTheLedger` (2bae681b) | As strict for safety (the same 7 MiB limit, one more row, exact counts). Weaker for utilization: the 6 MiB lower bound is gone, and the rows would fail it (3.0, 3.4 and 5.0 MiB). That can only refuse rounds that would fit. The 1,000-worker size is extrapolated |
| `PowerCutOrderTest.survivingReplicaCannotCatchUpDuringADiskStall` (21d86d93) | As strict. It still compares exact lists, and the lone replica's row now requires a disk stall. The link stall is required only for a lagging survivor; the old input without lag is asserted, with the opposite result, by the next test |
| `PowerCutOrderTest.powerCutAddsNoLagToASurvivingReplica` (21d86d93) | Stricter. An expected failure became an exact list. The commit adds another expected failure, `replica-confirms-during-power-cut`, which the README lists |
| `ServerPowerCutTest.clusterPowerCutInterruptsTheStandbysFsync` (21d86d93) | Stricter. Both rows remain, and separate steps must also show the loss |
| `ConfigurationInspectorTest.refusesAnUnreadableFileOfTheDataDirectory` (5fa2947d) | As strict for the verdict. The refusal became an exact list of unread files, and `unreadServerFileRulesOutZeroLoss` excludes `zero_loss` |
| `ConfigurationInspectorTest.refusesAFileWithoutQuotingSecrets`, row `replicatefrom` (5fa2947d) | Weaker for one input, by intent: an async shared file with that tag now runs. Four assertions still require the refusal where a cascade can weaken commits or the member exists |
| `PowerCutOrderTest.powerCutAddsNoLagToASurvivingReplica` (dd983f2e) | Weaker than in 21d86d93, as strict as in 9d845424. It is an expected failure again, and the README lists it |
| `PowerCutOrderTest.survivingReplicaCannotCatchUpDuringADiskStall`, `survivorLagsAfterAStepOnItAloneUnlessItLeads` (dd983f2e) | Stricter against a false `zero_loss`: every survivor must be cut off. The rows that forbade cutting off a current survivor are gone; that is the expected failure above |
| `PowerCutOrderTest.primaryThatAcknowledgesDuringTheStallGetsOneMoreWrite`, `WorkerTest.writeLimitSkipsSlotsUntilItIsReplacedOrExpires` (dd983f2e) | As strict: both were removed with the write limit that they tested, and a system test requires the loss that it hid. The replacement has a new expected failure, `async-power-cut-completes-fsync`, because async replicas no longer get a disk stall |
| `PowerCutOrderTest.replicaConfirmsNoFullLoadDuringItsOwnPowerCut` (dd983f2e) | As strict. Still an expected failure, now on the stall's length |
| `DiagnosisTest.stoppedWorkerReceivesNoAcksUntilItsKill` (c01821d3) | Stricter. Set-up moved into a helper, and two cases were added |
| `SimulatedLedger.hasDecidedRead` (66f36166) | As strict as before 2bae681b. It decompresses the decisions that it searches |
| `InventoryCampaignTest.stopsRunningTrialAtDeadlineWithPartialResult` (e8c74465) | Weaker on clean-up, stricter on retention: the agents must now hold the attempts after the deadline, and none only after the next campaign. K17 needs that. It also pins the deletion behind the find `later-campaign-ends-lost-night` |
| `LocalCampaignTest.backupFromBeforeALossIsNotResumed` (770ec34c) | Stricter: every assertion stays, and `status`, `report` and `verify` must exit with 4. The expected failure is a new case |
| `CampaignRebuildTest.userWithoutAPasswdEntryStoresFindingsUnderHome` (2b000282) | Stricter: the same assertions, with a second case without `HOME` |
| `ClusterLeasesTest` (09ef4d79, abfb8151) | As strict: the two commits leave no net change |
| `ClusterLeaseTest` (09ef4d79, abfb8151) | Stricter: `listsLeaseHoldersUntilTheirRemoval` asserts the same list after a restart. The removed tests covered only reverted code. `unattended-lease-expires` only negates the assertion before it, so a fix must replace both |
| `Format2TrialTest` (261747ab) | Stricter: one added test, and no changed assertion |
| `RoundDrawTest.refusesMoreRoundsThanTheLedgerHolds` (2bae681b) | As strict: both sides of the exact limit, which is 0.2.0's again |
| `RoundScheduleTest.acceptedRoundsFitIntoTheLedger` (2bae681b) | As strict on overflow (7 MiB, with smaller measured sizes; the 1,000-worker size is extrapolated). Weaker on needless refusals: accepted rounds had to fill 6 MiB, and now fill 3.0 to 5.0. Exact counts pin the limit instead, but two repeat the product's formula |
| `RoundsTest.decisionsGrowLinearlyWithTheRounds` (2bae681b) | Stricter: adds an absolute limit |
| `PoolingTest` (aa257057) | Stricter: one added test, and no changed assertion |
| `NightlyCampaignTest.nightThatReachedItsDeadlineIsRebuiltOnlyAfterTheLossOfItsDisk` (5c5a8f58) | Weaker for one input: a lost disk with an absent output directory expected the rebuilt loss (3), and now a new campaign (5), as in 0.2.0. The manual says so. As strict with an existing directory, and three rows are new |
| `RecordedFieldsTest`, `RoutedDatabaseType` (80f6ae29) | Stricter: a new test; the fixture gains transactions, and no assertion changed |
| `FaultStepsTest`, the row with `duration_from` (4d061f5f) | Weaker, by design: the refusal is gone. `controllerThatIsStoppedUntilThePromotionContinues` accepts any verdict except `invalid`, and has no upper limit that passes, so a stop far beyond `failover.deadline` plus the duration would pass |
| `SlowExitTest`, `SimulatedAgent` (4d061f5f) | As strict: only a constructor argument and the shared timeout changed |
| `Format3Test.campaignVerifiesAndKeepsItsCounts` (9798dcd5) | Stricter: the same assertions also run on format 4 |
| `ServerPoolingTest`, `ConfigurationInspectorTest` (1d7951df) | Stricter: only added tests |
| `WorkerTest.writeLimitSkipsSlotsUntilItIsReplacedOrExpires` (dd983f2e) | As strict. Removed with `limitWrites`, the only code that it tested |
| `PowerCutOrderTest.survivingReplicaCannotCatchUpDuringADiskStall` (dd983f2e) | Stricter. The same rows must now hold without a target that leads the survivor |
| `PowerCutOrderTest.powerCutAddsNoLagToASurvivingReplica` (dd983f2e) | Weaker. A passing assertion became the expected failure `power-cut-delays-survivor`, which the README lists |
| `PowerCutOrderTest.survivorLagsAfterAStepOnItAloneUnlessItLeads`, now `delayedSurvivorCannotCatchUp` (dd983f2e) | Stricter against a false `zero_loss`: three delays, and the order of the parts. Weaker against added loss: the three rows that forbade a link stall are gone or inverted (the same known issue) |
| `PowerCutOrderTest.primaryThatAcknowledgesDuringTheStallGetsOneMoreWrite`, now `asyncClusterStopsInOnePartWithoutAStall` (dd983f2e) | Weaker. Nothing limits the acks during a stall now, and an async replica's stall is an expected failure; the README lists both. The single signal and `ServerPowerCutTest.primaryCannotSyncItsAcknowledgedWritesBeforeTheCut` are new checks |
| `PowerCutOrderTest`, expected failure `replica-confirms-during-power-cut` (dd983f2e) | As strict. It measures the stall instead of the removed write limit. It does not cover the issue's new triggers: a cut with the primary, or after a fallback |
| `AttachedSetupTest.restrictedApplierKeepsRunningIfTheAccountCannotSeeIt` (5fb4b8b4) | Weaker. The fix was reverted, so a running applier is the expected failure `unchecked-applier-privileges`. The assertions that the documented grant alone gives a refusal before any write, and accepts an unrestricted applier, were removed too, although that behaviour is still claimed |
| `MysqlConnectorTest.countHandshakesBeyondLimit` (a731d43c) | Stricter. Both callers keep their thresholds, the count is measured instead of derived, and the first phase has a new upper limit |
| `SimulatedLedger.hasDecidedRead` (66f36166) | Stricter. No assertion changed, and the simulation's truth again includes the reads in compressed decisions |
| `InventoryCampaignTest.rebuildsCampaignOnEmptyDiskAndFencesOldCoordinator` (e22b3032) | As strict. The assertions are unchanged; `NightlyCampaignTest.runningNightIsNotAdopted` asserts the intended refusal for the former input |
| c1667eb5, c4f60cc6, b8d4f136, 68fad061, 69b6d45c | Stricter. They only add assertions |
| `PatroniCasesTest` (77043b2f, bd59d2f9); fcf94e33, 252bdb2c, 3fe52400 | Stricter. The set-up moved into a helper, and the rest only adds assertions |
| `EFFECT_LASTS_UNTIL_REACTION` (seed 5,021,966) | Narrowly weaker: it skipped an early end in one round if the step failed in the last. The exemption now needs a step that was never applied; that version had no second check |
| `PatroniAccessTest` (c883fba3) | As strict. It sends no body and still requires exactly 401, which an authorized request cannot get |
| `isEndOfEarlierStall` (c7da88e7, 611f676a) | Weaker in c7da88e7 for a step's own early end, if that run and a later one were unconfirmed. 611f676a closed that, but failed seed 5,021,966. The reviewing model then limited it to the runs on the same node |
| `RoundLoss.listLackedAcks` (035617e9) | Weaker for the acks of a deposed primary that restarted in its old term: results and findings may call them lost, as C23 requires. Stricter on the upper bounds, which must cover them |
| `FailureHistory.hitsOnlyLedger` (035617e9) | Weaker for a failed ledger machine to which the controller had moved: it may now excuse the attempt. The manual protects only a machine with nothing but a ledger minority |
| Oracle's `ClassificationCheck` (ec3074a3, 1ec7a63f) | Weaker, and restored. It accepted `unknown-node` in every trial, although the oracle runs no endpoint |
| `UnfinishedCampaignTest.recordingThatCampaignJsonOmitsIsCountedOrRefused` (1e6596a1) | Weaker for one input, by intent: `report` must count the 7 lost writes of an intact unlisted recording instead of exiting with 4. A stray recording and `verify` still give 4 |
| `AttachedSetupTest.conflictOnOneReplicaIsRefusedBeforeAnyWrite` (f84c0e67) | Weaker for 4 clients under a limit of 11, by intent. The refusal is asserted one connection below the new minimum, and `AttachedConnectionLimitTest` runs at that minimum |
| `RpcTest.failsOnlyTheCallWhoseMessageIsOversized` (5dabcc54) | As strict for requests. A 17 MiB reply must now arrive; this test no longer covers a reply beyond the limit |
| `ClusterLeaseTest`, `cleanup-awaits-next-run` (f9ea4a65) | Stricter. The clean-up is asserted after a pause, and in `AttachedInventoryTest` after a reboot. The remainder is an expected failure |
| `PromotionTest.waitsForNodeOutsideReplicaSetThatAnyManagerMayHaveRepointed` (f5671cbb) | Stricter on safety: all four rows must wait. The two that required a promotion without that node were wrong; a new test requires one where it is safe |
| `AttachedSetupTest.accountThatOverridesReadOnlyIsRefusedBeforeAnyWrite` (30c8af0b) | Stricter. The accepted administrator is now refused, also through a role, and an ordinary account is accepted |
| `MysqlStatements.getLogin`, `MysqlReadTest` (c438f1a7) | Stricter: the same assertions with fewer privileges. The account still has `PROCESS` and global grants, so it does not prove the documented ones |
| `ShortSimulationTest` (4e607aeb, 035617e9, ff9786ce) | Stricter. Five expected failures became assertions with the same seeds; 5,354,128 passes through the changed `RoundLoss` |
| `IdlePrimaryTest`, `TakeoverTest`, `SetupTest`, `DiagnosisTest`, `DirectedSimulationTest`, `PrimaryRulesTest`, `NightlyCampaignTest`: former expected failures | Stricter. They became assertions with the same or narrower limits. `DiagnosisTest`'s input gained the agent's new stop event |
| `PostgresqlDialectTest.duplicateKeyBehindAnEndpointIsCreditedToTheServerThatReportedIt` (ec3074a3), `NightlyCampaignTest.backdateMarkers` (74352535) | As strict. Only the fixtures changed |
| `SimulatedAgent` (6efcda7a) | As strict. It copies the agent's `PromotionTimer`, so the simulation does not run that class |
| The other changed tests and fixtures from c883fba3 to 611f676a | As strict or stricter: added cases, constructor arguments, and fakes whose defaults keep their behaviour |

Another model read every changed or removed line of the tests from 611f676a to 7922414d, and two earlier commits that no row had named.

| Test (commit) | Verdict |
|---|---|
| `TrialMutation` (e5de8a0d) | Stricter. The old mutations alter the same data, and `IGNORE_ACK_EVENTS` is new |
| `OlderRowsTest` (e5de8a0d, 1a316d42) | Stricter. One set-up moved into a helper unchanged, and two tests are new |
| `FailureHistory`, `TrialChecker`, `TrialSimulation` (1a316d42) | Stricter. A machine failure excuses only an invalid attempt's unread round, and open effects are checked in varied rounds |
| `isEndOfEarlierStall` (a3d00491) | Narrowly weaker than 611f676a, as listed above. No run may have been applied, and the end must precede every run on the last run's nodes |
| `GroundTruth.recordRestore` (ba059b48) | Weaker for findings, which may list what the read lacked if no primary remains; the manual counts those writes. Stricter on the upper bounds, which must cover them. Seeds 0 to 945 never take that branch |
| `PrimaryRulesTest.readLosesNoAcksOfAReelectionWithinOnePollTimeout` (6ec81330) | Stricter for new trials: `IntermediateReadsTest` runs the controller and the rules, and asserts both bounds and two controls. No test now shows that an older recording can keep the false loss |
| `AnswerRulesTest.uncountedFaultCountsAgainstEveryVariantOfItsPlan` (90ae6207) | Stricter. One row expected a false "yes". Every input remains, and a new row requires the "yes" for a counted fault |
| `AnswerRulesTest.unresolvedRoundCountsAgainstTheVariantsThatItsServersMayHaveHad` (2dbf1165) | Weaker, and restored. With 200 clean rounds instead of 100, a "yes" no longer showed that a round on other servers leaves the bound unchanged. Each row now asserts the bound |
| `AttemptDeadlineTest.coversTheExtensionOfARestore` (ccd64829) | Stricter. The old test required a deadline beyond promise K20. The timeout is now exact before, during and after an extension |
| `PostgresqlDialectTest.abandonedLockWaitersDoNotRuleOutZeroLoss` (c451168f) | Stricter, and the old test was wrong: another test requires a refusal for the same 100 open connections. It now closes them, and also requires the retry's ack. Both tests now connect through `database.endpoint` only |
| `ConnectionReserveTest.simultaneousCancelsStayWithinTheReserve` (8cff87bf, ef5c1fa8) | Stricter. The limit is unchanged, and the assertion on each cancel moved from a pool's thread, where it could not fail the test |
| `MysqlConnectorTest.logReaderAnswersAnEd25519Challenge` (00dd77c1) | Stricter: 64 bytes instead of any byte. It does not verify the signature |
| `FaultStepsTest.promoteStepLeavesTheNextTermsToAManagerThatCannotReachTheTarget` (45141e1c) | Weaker, by intent: its term of 102 [caused a loss](terms.md). The same scenario now forbids a higher term than the election's, and distinct terms are the expected failure `promote-shares-term` |
| `CampaignPoolTest.lossCountsAgainstTheSameServersUnderAnotherObservedReplication` (33d1ebd6) | Stricter. One row expected a false "yes", and now has other servers. That case is the expected failure `restated-mode-splits-plan` |
| `PostgresqlDialectTest.commitLevelsOfOtherDatabasesAndRolesAreObserved` (7922414d) | Reversed with the [change that it tested](capture.md), and as strict as 611f676a. The whole observation must stay equal, for one of the three former defaults |
| `PostgresqlReplicationTest.heartbeatIsFlushedWithoutThePrivilegeToEmitAMessage` | Weaker, by intent: the [fallback that it tested](bugs/revoked-function-delays-heartbeat.md) was undone. The same set-up must now fail the heartbeat with the name of the function |
| The other changed tests, fixtures and fakes | As strict or stricter: added cases, constructor arguments, helpers, and fakes whose defaults keep their behaviour |

**Pinned seeds.** 6ec81330 changed no seed, but gave at least 33 of the 40 seeds in `ShortSimulationTest` another trial or campaign. For 19 of them, the
seed's fix was undone on builds before and after that commit. The other 14 were not tried.

| Without its fix | Seeds |
|---|---|
| Fails before and after | 3,194,743; 3,355,248; 3,386,723; 3,480,638; 5,021,966; 5,026,094; 5,400,126; 5,523,053; 5,532,326; 8,356,388 |
| Passed already before | 86,482; 2,300,833; 3,158,498; 3,399,263; 3,416,958. Only their commits' changes to the rules and the controller were undone |
| Fails only before: weaker, and restored | Campaign 130,488, by `DirectedSimulationTest.unreadRoundKeepsItsBoundsAfterTheLossOfAWorker`, of whose 12 trials 3 break the same invariant without the fix. 5,354,128, by a new test in `GroundTruthTest`, which already covered 8,070,021 |
| Fails only before: weaker | Campaign 103,783. It guarded the simulated truth (`TrialEnvironment.listPrimaries`), and no production code |

## The tests that format 8 replaced

A model that had written none of the changes compared the tests of the load rule, the primary rules, the verdicts and the answers with those of 0.3.0.

| Outcome | Scenarios |
|---|---|
| Weaker, and restored | The tool elections under async replication, a primary that dies without a waiting commit, dropped load before a step that cannot cause the failover, and a missed fault with one lost write |
| Weaker, and now failing | `lost-cancel-counts-as-load`, `unknown-ack-after-exit`, `samples-limit-rounds`, `early-exit-counts-as-idle` and `async-election-counts-as-idle` |
| Open gaps that had no test | `commit-hang-counts-as-load` and `late-anomaly-not-shown` |

Another model, also independent, read the changed and removed lines of the simulation's checkers, the campaign tests, the power-cut tests and the oracle, up to 692301d0.

| Test | Verdict |
|---|---|
| `LOST_MACHINE_COSTS_ONLY_A_RERUN`, `FINDINGS_COVER_TRUE_LOSS` | Stricter. The first now covers paused machines, and the second every finished round |
| `GroundTruth`: a round ends at its read | As strict. An ack that goes missing between the read and the restore counts in the next round |
| The pinned seeds of `ShortSimulationTest` | Not shown to be as strict. [Several replacements](named-scenarios.md) were never seen to fail without their fix |
| `PowerCutOrderTest` | Stricter for its seven inputs. The cuts with a delayed survivor and with a dead replica are gone with the stall that they tested |
| `RoundLossTest.storedLossOutlivesTheAgentAndTheCoordinator` | As strict for the lower bound. Its bounds are now exact, so only `RoundFindingsTest` has an interrupted attempt with a higher upper bound |
| `CampaignRebuildTest`, `NightlyCampaignTest`, `InventoryCampaignTest`, `LocalCampaignTest`, `ManyAgentsTest` | As strict for losses and answers. An ID now selects the campaign. Agents keep seven sealed nights, so one test with exact counts replaces the assertions that they keep nothing |
| `ClusterLeasesTest`, `AttachedInventoryTest` | Replaced with the leases. `ClusterOwnersTest` and `ClusterOwnerTest` name cases for lost, removed and restarted owners; their bodies were not compared |
| The oracle, and the ledger's and the database's simulations | As strict. Regressions state the replication mode and `accept_unproven`, so that only the guarded rule prevents a "yes" |

## Continuations, fleet health, relays and log purging

The same model read the changed and removed lines of all tests and of the oracle from 692301d0 to these features. The unlisted ones are as strict or stricter.

| Test | Verdict |
|---|---|
| `KEPT_ROUND_AGREES_WITH_RESULT` | Weaker than needed, and tightened. It ignored the issued writes, and skipped each round with an anomaly: 200 of 2,457 kept rounds in 2,000 seeds. It now compares those too, and writes may only leave a round. Present writes stay exempt, because an unanswered write can arrive after the read |
| The same invariant, seed 1,721 | The only one of those rounds whose bounds differed: 379 to 379 when kept, and 379 to 477 in the result. A later wipe removed the rows that had proven a primary. The kept bound covered the true loss, which the invariant now requires in that case |
| The same invariant, `switchoverThatTimedOutChangesNoFinishedRound` | Requiring equal reasons in a round with an anomaly failed. The kept round also had `unplanned_database_fault`, for a gap in the manager's events that the complete recording lacks. Both were inconclusive, so such a round may have further reasons |
| `ApplicationTrialTest` (b8a1843d) | Weaker, and restored. Its load had been cut to a fifth after a timeout, which did not help: a MariaDB replica with several fsyncs per transaction applied 19 transactions a second. With fewer fsyncs, the three tests pass at the former load. No test now rewinds an application's tables with durable settings |
| `FAILURE_KEEPS_EARLIER_VERDICTS` | Weaker, justified. It omits a failure between a round's read and its decision: 7 of 720 rounds in 2,000 seeds. That can only make a round inconclusive, and the invariants on true loss still apply. It starts earlier than in 0.3.0 |
| `IdlePrimaryTest.toolsElectionExcusesOnlyTheLaterMissingAcksOfAnAsyncPrimary` | Reversed, justified. The old input remains and is now inconclusive: 600 ms without an ack across a partition hide an async loss. A gap of 300 ms is conclusive |
| `MachineScenarioTest.ackThatNeverReachedTheLedgerStillShowsServiceByAPrimary` | Justified. In 24 timings each, the old steps broke no invariant but never reached a second failover, and the new ones always did. It guards little: all 24 also pass without the truth's allowance for such acks |
| The database simulation's `Invariants` (ae1128d1) | As strict without purging: equal states, record counts and suffixes imply equal logs. A purged node's state stands in for its log, which only new runs use |
| `HookRulesTest`, `AttachedClusterTest` | Stricter. A promotion after a kill is no longer a hook's change, and the old rows also run with `expect: promotion` |
| `ConcurrencyLimitTest` | Deleted with the campaign-wide limit. `ReservationsTest` covers each machine's decrease and recovery, and `AdmissionTest` the slow machines |
| `RoundDrawTest`, `NamespaceTrialTest`, `StackTest`, `RedisReplicationTest`, `SentinelFaultsTest` | Refusals became features, whose acceptance is asserted. Each remaining refusal has a row |
| `HostBlockingTest`, the row with link faults | Weaker in evidence. `DialerTest` shows the relay's reset on a socket, but no test pauses a real MySQL server behind the relay |
| The oracle's `ClassificationCheck` | As strict for complete recordings. For kept rounds, which it did not check before, it omits each client's writes after the last recorded one |
| `SeveralFleetsTest`, `UntilAnswerTest` | As strict: no assertion changed. Each fleet has its own inventory file, because a running campaign follows edits. The simulated controller records its fault before it publishes a round, as the real one does |

## Leases, migrations, the options' digest and the order of a power cut

A model that had written none of these changes read the bodies of the old tests at 9ec20dd8 and of their replacements.

| Old test | Verdict |
|---|---|
| `ClusterLeaseTest`: a live agent cleans up without its coordinator (two tests) | Lost, and restored as `ClusterOwnerTest.deadCoordinatorsAttemptIsCleanedUpAndItsReservationExpires`. The replacements reached a clean-up only by a stop, a shutdown or a restart, so the contact timeout had no test |
| `ClusterLeaseTest`: one clean-up per stop, a busy cluster, a reboot, a stale request, a restart | As strict. Unreachable nodes are stricter, because an expected failure became an assertion. A restart now ends the attempt, as the changelog says |
| `ClusterLeaseTest` and `ClusterLeasesTest`: renewals, approvals and expiry | Gone with the leases. A replaced owner that was only paused can run hooks, which a lease prevented; the manual states that limit |
| `ClusterLeasesTest.agentWithoutALeaseDelaysNoAttempt`, `runEndsWithItsDeferredCleanups` | Weaker, and restored in `ClusterOwnersTest`: another agent than the owner is lost during a run, the owner's clean-up is still pending at the end, and a run without an attempt assigns nothing |
| `ClusterLeasesTest`: lost, removed and returning holders, a failing stop | Stricter: a lost owner is awaited without a limit |
| `Format2TrialTest`, `Format3Test`: altered results and counts | Stricter. All 26 altered fields remain, and the 50 recordings are compared with 0.3.0's counts |
| `Format2TrialTest.intermediateReadsAllowNoOtherClassification` | Justified. It added a top-level `new_primary`, which format 2 does not have. `verify` now ignores that field, and the test alters the round's |
| `Format3Test`: a campaign's `loss_bounds`, bounds altered in every entry, the correction of a split profile | Lost, and restored in `LegacyCampaignTest`. All three pass |
| The tests of corrected verdicts and causes, in `Format3Test`, `VerificationTest` and the rules | Gone on purpose: old evidence is not judged again. So a format 2 trial whose `early_end` names a failed read or restore is unresolved only if its stored reasons say so |
| `ComparisonTest.keepsTheDigestIfOnlyTheOrderOfTheOptionsChanged` (791b63b1) | Justified. The old input reordered two values of one option, which changes the effective one. `namesAnOptionWhoseValuesWereReorderedBesideAnotherChange` requires that it is named, and the assertion is unchanged |
| `PowerCutOrderTest` | Restored: the three delayed survivors and the dead replica, with the assertions of the other inputs. All pass |

The fix of [`cluster-lock-race`](bugs/cluster-lock-race.md) came from the same model. Its test now asks `reserveCluster` instead of `assignCluster`.

## The scheduled power cut, late segments and the named scenarios

A model that had written none of these changes read the old tests at e77c9385 and their replacements.

| Test (commit) | Verdict |
|---|---|
| `EvidenceRulesTest.machinesMustLosePowerTogether`, `skewBelowTheLimitIsNoEvidenceOfZeroLoss` (4c822959) | Stricter. The limit is 5 ms instead of 100, with a row on each side, and the expected failure at 80 ms is an assertion. The rule's input is now a measurement, which `PowerCutSkewTest` compares with the true skew. Its one step makes database-2 late, and an asymmetric round trip makes either node late |
| `oneFlagHasNoSkew`, `cutsOfOtherStepsAreNoSkew` (4c822959) | Gone with the matching of events to steps, and both guarded only against a needless `fault_interrupted`. A step now carries its own skew, and one machine has none |
| `flagMustFollowTheDropOfPackets` (4c822959) | Gone with its rule, and narrowly weaker. The agent now schedules the flag before it asks the packet filter, so the lead cannot exceed 4 ms. `PowerSupplyTest` shows that a schedule needs no further store, but no test fails if `PowerCuts` drops the packets before it stores the schedule |
| `AttemptChainTest.lateSegmentAddsNoRoundBeyondThePlannedOnes` (ce1e9bd0) | Stricter. The expected failure is an assertion in `UncommittedHistoryTest`, which adds a late round with a loss. It ends at the attempt's round count; `continuedTrialCountsEachRoundOnceAndItsUnreadFault` covers the sum, and `AttemptDirectoryTest` the stored count. No test has all three |
| `successorThatAnUnfinishedStepCutsOffIsAwaited`, `lateMarkerDoesNotVerifyARestartedPrimary` (8d7a2af3) | Stricter as guards: the goals and invariants are the same, and each now fails with a mutant in `ScenarioMutationTest`. Their steps changed, so the old inputs no longer run: a successor that is also cut off from the manager, and a restart that reaches its peers |
| `pauseAfterTheLoadIsDatedInNoEarlierRound` (76faca20) | Stricter. The same input and goal, with a further assertion that its mutant breaks |
| `RunningFindingsTest.rowOfTheFirstRoundThatDisappearsMuchLaterIsLostThen` (76faca20) | Stricter. The three old assertions remain. It also requires the exact list of changed rounds, and that round 1 equals the whole history's |
| `InventoryCampaignTest.boundsRerunsAndContinuesWithoutUnreachableMachine` (f0b6f423) | As strict for `max_reruns`: no assertion changed. The old input, a lost ledger before the fault, now uses no rerun on purpose. No test bounded those repetitions, so `TrialQueueTest.lostLedgerIsRequeuedUpToTheSameLimit` is new |

Another independent model read the tests that decfb7a6 replaced, and did not run them without their fixes.

| Test | Verdict |
|---|---|
| `SentinelSiteTest`, now the async row of `SiteTrialTest` | As strict for the symptom. The expected failure required one particular fix. The row runs the same stack on real processes, and requires a settled round, exact bounds and the new primary. Unlike the old test, it is tagged `extended` and needs Redis |
| The expected failure of `UnknownNodeTest`, now its pooler case and `SqlWriteConnectionTest` | As strict: the same input has exact bounds, and `failedLookupOnATransparentRouteCreditsTheFirstNode` asserts the old goal. That test stubs `hasTransparentRoute`, so none shows that MySQL's dialect returns false behind a real pooler |

## Admission, the state's format and a cluster's lock

A model that had written none of these changes read their diffs from e77c9385.

| Test | Verdict |
|---|---|
| `CampaignSealTest`, the loss that a machine returns after the seal | As strict. The fault now begins before the ledger is lost, which the scenario's loss presupposes; no assertion changed |
| `NightPlacementTest` | Weaker in one respect: it no longer asserts that the trials beyond one per machine wait. `AdmissionTest` covers waiting |
| `BuiltinRoundsTest` | As strict. It damages the first block, which now follows a dictionary, with a valid and an invalid checksum |
| `DiskModelTest` | Stricter. Every old input remains, and the state has its own, tighter bound |
| `HostBlockingTest`, the refusal of slow links | Gone with the refusal. `HandshakeLimiterTest` covers the limit with a fake server; no test delays the links of a real one |
| `ClusterOwnerTest` | Stricter. The expected failure of two waiting runs became an assertion |

## Orphaned processes, the state's blocks and decoded segments

A model that had written none of these changes read their diffs, and did not run the tests without their fixes.

| Test (commit) | Verdict |
|---|---|
| `ProcessTreeTest.signalReachesAProcessWhoseParentHasExited` (35e32435; 08324e97 only renames a method) | Stricter. The old input remains and the expected failure is an assertion. The recipients must be exactly the root and its orphan, while a second tree has an orphan too. An orphan with its own session and an empty environment is new, as is its end with the root |
| `BlockTest` (699eda16) | As strict for what the format still has. The damage check is unchanged, keeps 3,000 tries, and covers the dictionary too; about half of the tries now use the old kind of value. The round trip adds key IDs and run lengths, and `SegmentReaderTest` has it for values without counters. The offsets of up to 2^45 went with the pointers that held them. No unit test damages a segment's index, or reads a segment beyond 4 GiB |
| `RunningFindingsTest.round1000CostsWhatRound10Does` (6777bf3c) | Stricter. A round may load one segment instead of three, and the limits on allocation and the bounds are unchanged. The count relies on soft references, which the JVM keeps for about a second per free megabyte |

## Changes of the oracle for full-size trials

A model that wrote none of `95ab930d..8d86c8a8` compared every changed test with its predecessor. No test's limit, timing, workload, seed or assertion was relaxed. The oracle is
less strict in four ways:

1. Its timeout per round, which only detects a hang, is 45 s instead of 30 s.
2. A primary whose role poll times out during a successful final dump counts as settled.
3. It excludes acks that the client's TCP never confirmed and that lossmeter recorded as unanswered, on a connection with an unsent request. It reports them as `late_acks`, and does not check them.
4. An intermediate dump of a million rows or more checks only the last known row of each list, and reads the new ones. The final dump is complete.

The same review saw one unexplained stall. With an application's MyISAM table on semi-sync MySQL, at 200 writes/s on overloaded cores, the round's read had not returned after three minutes, when
the trial was ended. Writers that starve the table's read lock are the likely cause. It was not reproduced, so it has no test.

## Operations that are repeated instead of excused

An independent model found these replacements of [06120bb7](repeat-instead-of-excuse.md) weaker than their versions at 7df02d76. Another model, which wrote none of the controller's changes, restored them.

| Test | Verdict |
|---|---|
| `MachineFailureTest.failureAfterMissedFailoverExemptsNothing` | Restored. It had counted any abort without a cause as the unresolved round. With a surviving agent, all four inputs now require their exact cause and one unresolved `no_primary` round. The refusal of the only agent has its own test, which requires `final_read_failed`. The old check of a recording is impossible, because a failed machine now ends the load |
| `MachineFailureTest.agentThatStaysSilentForItsLeaseExplainsMissingPrimary` | Restored. It accepted an abort or a recording, and now requires the abort |
| `FaultStepsTest.unconfirmedHealGetsNoSecondMarkerAndEndsNoEffect` | Restored by two further tests. An unreachable agent that returns leaves the heal unconfirmed and without a marker, and the effects end only after its reversal. One that stays away, the old input, leaves no marker and aborts the attempt, so no round exists in which to check the step |
| `ScenarioMutationTest`, the lease in `FaultStage` | Restored. `MachineMonitor` now also repeats the lift of a paused agent, so that scenario has two guards. `FaultStepsTest.liftThatTimesOutIsRetriedWithinTheLease` has an agent that answers its probes, and fails with the lease's mutant alone |
| `RoundsTest`, `PublishedFindingsTest` | Restored. They ignored sealed segments, because `FakeTrial`'s recording lacked the rounds' writes and reads. With `roundsRecorded` it has them, and the findings must hold with and without the sealed segment |
| `MachineScenarioTest.attemptIsDatedFromItsEarliestMachineFailure` | Partly restored. It also requires that no round is kept, and the old input runs again as `attemptIsDatedFromASilentMachineThatBlocksItsFailover`. Its mutant still fails the assertion on the date, not `LOST_MACHINE_COSTS_ONLY_A_RERUN`. That invariant needs a finished round that the silence left unresolved, but such a round now waits until the machine replies or is lost, so the old input never reaches round 2. With the mutant, one seed each of 103 combinations of preset, machine and stage broke no invariant, which is no proof that none can |
| `MachineScenarioTest.replicationCheckThatAPausedMachineFailsIsRepeated` | The same input. It expected `restore_failed` with an excuse, and the check is now repeated, so it expects the next round |
| `PublishedFindingsTest.machineFailureThatOnlyAReplacementSeesExplainsNoFailedRestore` | Inverted: the old test asserted [the bug](bugs/later-reboot-excuses-failed-restore.md) |

## The last check since 7df02d76

A model that wrote none of these changes compared them with their predecessors.

| Test | Verdict |
|---|---|
| `FleetSimulationTest` | Restored. Its baseline had lost four machines, which allowed failures to cost 43% against the whole fleet. Fleets of 85 and 110 machines are now compared with themselves, and took 1.005 and 1.004 times as long. The case of 100 remains, because no schedule fits it into three waves. Each baseline must use every machine |
| `SetupLimitTest` | Not restored: the limit of 3 starting ledger nodes per machine was raised on purpose, with the [design](density.md). The test allowed 8, and now requires at most 7, and exactly 5 beside a running trial. [Seven per agent](ledger-hosts.md) had started on a third of a core without an invalid attempt |
| `PowerCutTest` | Restored. `openFileWhoseRenameIsUncommittedLeavesTheOldFile` cuts the power without the added `sync .` |
| `MainTest.estimatesTrialWithoutRunningIt` | Restored. The old input of 30 s runs again, with the 3,350 writes that its whole round needs |
| `attemptIsDatedFromItsEarliestMachineFailure` | As strict. Its runs still check every invariant, and it asserts the date and the kept rounds directly, where the old test asserted nothing itself. The mutant and the old input remain |
| `benchmarks/pasted_fixes.py`, read only | As strict for its remaining cases. `redis-blank-primary` is rightly gone, because the report no longer prints settings that would fix it. The script puts "on the primary only" into every server's file, and relies on the trial to clear that flag, so it does not check the order of the printed steps |
| `LocalConfigurationTest.existingFileIsAnOutputOnlyIfItKeepsChangingUnderLoad` (0b09fff8) | It only required that the current content is not in the version. It now requires the content from before the run |
| `ApplicationProcessTest.fileThatTheProgramWritesKeepsItsVersion` (0b09fff8) | Stricter. The old expectation for an existing file was [the bug](bugs/rewritten-input-pools-versions.md) |
| `ControllerLinks` (c50f99c2) | Restored. It dropped a dead controller's requests while any machine was partitioned, and now does so only for that controller's machine. `SampleChecker` only changed the order of its checks |

These tests had never been seen to fail. Each method failed with at least one defect in its fix: `RecordingMajorityTest` (2 defects), `PruneCheckTest` (3), `CollectionStateTest` (5) and `SharedHistoryTest` (12).
One of those twelve survived, until `nodeWithAProbeThatTheFailoverLostMustHaveAllEarlierRows` was added.

| Had no test | Test, which fails without its subject |
|---|---|
| The sync of `database.token` | `LauncherTest.syncsTheTokenAndTheProcessListOfAFinishedAttempt` |
| The class list during a long first trial | `LauncherTest.listsTheClassesBeforeALongFirstTrialEnds` |
| A refused Redis connection | `RedisRoundsTest.readsOverTheConnectionsThatTheServerStillAccepts`, which [found a bug](bugs/redis-read-needs-every-thread.md) |
| The revisions and permanent reasons of 0.3.0's findings | `LegacyFindingsTest` |
| A kept round with missing events | `UncommittedHistoryTest.roundWhoseEventsMayBeMissingIsKeptOnlyWithALoss` |

`runWithRetries` repeated failed assertions. It now repeats only after an `IOException`, and the tests that await a state of the servers poll that state. A refusal of an existing cluster
fails at once if the cluster is accepted. `AdapterContractTest.asyncLosesWritesWhenALaggingReplicaIsPromoted` runs every database under `/var/tmp` instead of CI's tmpfs, as does the new rewind of an application's tables under durable settings.
The oracle's rule for late acks is [replaced](bugs/oracle-skips-late-acks.md).

`NightlyJobTest.sigtermEndsTheCampaignBeforeTheJob` finished its attempt after the signal, which raced with the campaign's stop of that attempt and failed once. It no longer finishes it, so only a forwarded signal can end the campaign.
