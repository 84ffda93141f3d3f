package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.simulation.controller.FaultStepsTest;
import org.lossmeter.simulation.controller.RecordedFindingsTest;
import org.lossmeter.simulation.kernel.SourceMutant;

/** Disables the branch that a named scenario guards. The scenario must then fail. */
@Tag("extended")
class ScenarioMutationTest {
  private static final String RULES = "checker/rules";
  private static final String COORDINATOR = "harness/coordinator";
  private static final String CONTROLLER = "harness/controller";

  private static final SourceMutant NO_REPETITION =
      new SourceMutant(
          CONTROLLER,
          "controller.agents.MachineMonitor",
          "checkAvailability(long millis) {",
          "checkAvailability(long millis) { if (true) return CompletableFuture.completedFuture(Availability.ANSWERED);");
  private static final SourceMutant NO_LIFT_RETRY =
      new SourceMutant(
          CONTROLLER,
          "controller.round.FaultStage",
          "HarnessFailureRules.AGENT_LEASE.toMillis()",
          "0");
  private static final SourceMutant NO_REMAINDER =
      new SourceMutant(CONTROLLER, "controller.LoadPhase", "observing ?", "false ?");
  private static final SourceMutant NO_PROPOSAL =
      new SourceMutant(
          CONTROLLER,
          "controller.log.ControllerLog",
          "proposeValue(key, proposal, store)",
          "proposeValue(key, proposal, DecisionProposal.Store.NONE)");
  private static final SourceMutant SHORT_WINDOW =
      new SourceMutant(
          CONTROLLER, "controller.round.RoundSequence", "start.loadInterrupted()", "false");
  private static final SourceMutant REACHABLE_SUCCESSORS =
      new SourceMutant(
          RULES,
          "rules.trial.UnreachableSuccessors",
          "node -> isUnreachable(node, faults)",
          "node -> false");
  private static final SourceMutant VERIFIED_PRIMARIES =
      new SourceMutant(
          RULES,
          "rules.trial.PrimaryRules",
          "unverified.stream().distinct().toList()",
          "List.of()");

  static List<Arguments> listDefects() {
    return List.of(
        describeDefect(
            PrimaryScenarioTest.class,
            "deposedRestartBesideASilentSuccessorLosesNoneOfItsAcks",
            "FINDINGS_LIST_ONLY_TRUE_LOSS",
            new SourceMutant(
                RULES,
                "rules.trial.PrimaryTimeline",
                "boolean isSuccessor(RoleObservation promotion, RoleObservation other) {",
                "boolean isSuccessor(RoleObservation promotion, RoleObservation other) { if (true) return false;")),
        describeDefect(
            PrimaryScenarioTest.class,
            "restartAfterTheElectionOfAnUnseenSuccessorRaisesTheUpperBound",
            "TRUE_LOSS_IS_WITHIN_BOUNDS",
            new SourceMutant(
                RULES,
                "rules.trial.PrimaryRules",
                ".filter(timeline::isRestart)",
                ".filter(promotion -> false)")),
        describeDefect(
            PrimaryScenarioTest.class,
            "restartJustAfterItsSuccessorsElectionIsANewPrimary",
            "TRUE_LOSS_IS_WITHIN_BOUNDS",
            new SourceMutant(
                RULES, "rules.trial.PrimaryRules", "    checkObservedPrimaries();", "")),
        describeDefect(
            PrimaryScenarioTest.class,
            "laterLossKeepsTheBoundOfAnUnreadPrimary",
            "TRUE_LOSS",
            new SourceMutant(
                RULES,
                "rules.trial.UnverifiedAcks",
                "countedByRound.subList(countedRoundCount, number)",
                "countedByRound")),
        describeDefect(
            PrimaryScenarioTest.class,
            "formerPrimaryIsNotReadWhileItsSuccessorIsStopped",
            "LOSS_IS_WITHIN_BOUNDS",
            REACHABLE_SUCCESSORS),
        describeDefect(
            PrimaryScenarioTest.class,
            "primaryThatReturnsUnseenWithoutOldRowsRaisesTheUpperBound",
            "ZERO_LOSS_HOLDS_ON_EVERY_PRIMARY",
            VERIFIED_PRIMARIES),
        describeDefect(
            PrimaryScenarioTest.class,
            "stalePrimaryThatRepliesFirstAfterAGapIsNotTheLatest",
            "the stale primary does not follow its successor",
            new SourceMutant(
                RULES,
                "rules.trial.PrimaryTimeline",
                "state.facts().gapStartMillis() == null &&",
                "")),
        describeDefect(
            PrimaryScenarioTest.class,
            "successorThatMissesPollsMakesItsPredecessorNoNewPrimary",
            "the predecessor does not regain the role",
            new SourceMutant(
                RULES,
                "rules.trial.PrimaryTimeline",
                ".filter(interval -> !isDeposed(interval))",
                "")),
        describeDefect(
            PrimaryScenarioTest.class,
            "successorOnALostMachineIsNotReplacedByItsPredecessor",
            "the lost machine ends the attempt",
            new SourceMutant(
                CONTROLLER,
                "controller.TrialController",
                ".ifPresent(machineFailure::complete)",
                ".isPresent()")),
        describeDefect(
            PrimaryScenarioTest.class,
            "successorThatAnUnfinishedStepCutsOffIsAwaited",
            "ROUND_COUNTS_ITS_LOSS",
            REACHABLE_SUCCESSORS,
            NO_LIFT_RETRY,
            NO_REPETITION),
        describeDefect(
            FaultStepsTest.class,
            "liftThatTimesOutIsRetriedWithinTheLease",
            "the retried lift ends the effects",
            NO_LIFT_RETRY),
        describeDefect(
            PrimaryScenarioTest.class,
            "lateMarkerDoesNotVerifyARestartedPrimary",
            "TRUE_LOSS_IS_WITHIN_BOUNDS",
            VERIFIED_PRIMARIES),
        describeDefect(
            LoadScenarioTest.class,
            "windowAfterAHarnessStallInTheRestoreHasItsFullLength",
            "ZERO_LOSS_NEEDS_LOAD",
            SHORT_WINDOW,
            new SourceMutant(
                CONTROLLER,
                "controller.round.LoadWindow",
                "late ? LENGTH_MILLIS : lengthMillis",
                "lengthMillis")),
        describeDefect(
            LoadScenarioTest.class,
            "outageBeforeTheLoadsClockStartsCountsInTheFirstWindow",
            "ZERO_LOSS_NEEDS_LOAD",
            new SourceMutant(
                CONTROLLER, "controller.LoadPhase", "context.clock().markLateStart();", "")),
        describeDefect(
            LoadScenarioTest.class,
            "windowAfterAWorkerStopsAtTheRestoresEndHasItsFullLength",
            "ZERO_LOSS_NEEDS_LOAD",
            SHORT_WINDOW),
        describeDefect(
            LoadScenarioTest.class,
            "windowAfterARestoreWithoutAcksHasItsFullLength",
            "ZERO_LOSS_NEEDS_LOAD",
            SHORT_WINDOW),
        describeDefect(
            LoadScenarioTest.class,
            "pauseOfThePrimaryAcrossTheMarkerCountsInFull",
            "ZERO_LOSS_NEEDS_LOAD",
            new SourceMutant(
                RULES, "rules.trial.LoadRules", "idleMillis > MAX_IDLE_MILLIS", "false")),
        describeDefect(
            StepScenarioTest.class,
            "wipeThatNeverArrivedExplainsNoDamage",
            "RESTORE_HIDES_NO_DAMAGE",
            new SourceMutant(RULES, "rules.trial.RestoreRules", "&& hasAffected(step, node)", "")),
        describeDefect(
            StepScenarioTest.class,
            "promotionJustBeforeAStepDoesNotEndItsEffect",
            "EFFECT_LASTS_UNTIL_REACTION",
            new SourceMutant(
                CONTROLLER,
                "controller.fault.ReactionMonitor",
                ".filter(this::followsEffect)",
                "")),
        describeDefect(
            MachineScenarioTest.class,
            "attemptIsDatedFromItsEarliestMachineFailure",
            "the silent machine disturbed round 1",
            new SourceMutant(
                CONTROLLER,
                "controller.LoadPhase",
                "context.processMonitor().hasSilentAgent()",
                "false")),
        describeDefect(
            MachineScenarioTest.class,
            "roundWhoseRestoreALostMachineInterruptsIsRepeated",
            "only the restored round is kept",
            new SourceMutant(
                CONTROLLER, "controller.LoadPhase", "rounds.findUnrestoredRound()", "null")),
        describeDefect(
            MachineScenarioTest.class,
            "pauseThatATakeoverOmitsIsDatedInNoEarlierRound",
            "FAILURE_KEEPS_EARLIER_VERDICTS",
            new SourceMutant(
                CONTROLLER,
                "controller.agents.MachineClock",
                "event.kind().equals(EventKinds.AGENT_PAUSED)",
                "false")),
        describeDefect(
            MachineScenarioTest.class,
            "pauseAfterTheLoadIsDatedInNoEarlierRound",
            "the gap is recorded as unmeasured",
            new SourceMutant(
                CONTROLLER,
                "controller.load.LoadStart",
                "position.advancing()",
                "position.millis() > 0")),
        describeDefect(
            MachineScenarioTest.class,
            "silentMachineOfTheManagerDuringTheLastFailoverLeavesNoUnresolvedRound",
            "LOST_MACHINE_COSTS_ONLY_A_RERUN",
            NO_REPETITION),
        describeDefect(
            TwinScenarioTest.class,
            "partitionBetweenTwoRoundsLeavesNoUnresolvedRound",
            "LOST_MACHINE_COSTS_ONLY_A_RERUN",
            NO_REPETITION),
        describeDefect(
            TwinScenarioTest.class,
            "restartAfterTheDecisionOfALosingRoundKeepsItsLoss",
            "RECORDED_FINDING_OUTLASTS_FAILURE",
            NO_REMAINDER,
            NO_PROPOSAL),
        describeDefect(
            RecordedFindingsTest.class,
            "replacementPublishesACommittedRoundBeforeItAborts",
            "segments after the abort",
            NO_REMAINDER),
        describeDefect(
            RecordedFindingsTest.class,
            "committedFailureCountsIfNoControllerOutlastsItsDecision",
            "[unresolved rounds]",
            NO_PROPOSAL),
        describeDefect(
            TwinScenarioTest.class,
            "restartAfterAFailedRestoreKeepsItsRoundUnresolved",
            "RECORDED_FINDING_OUTLASTS_FAILURE",
            new SourceMutant(
                RULES,
                "rules.trial.EarlyEndRules",
                "if (hasHarnessStepOnPath())",
                "if (observed.unplannedFaults().stream().anyMatch(HarnessFailureRules::isMachineFailure))")),
        describeDefect(
            TwinScenarioTest.class,
            "restartAfterAMissedFailoverKeepsItsRoundUnresolved",
            "RECORDED_FINDING_OUTLASTS_FAILURE",
            new SourceMutant(
                RULES,
                "rules.campaign.SampleRules",
                "boolean lacksOnlyVerification() {",
                "boolean lacksOnlyVerification() { if (hasOnlyReasons(Reason.NO_PRIMARY, Reason.ROUND_READ_FAILED)) return true;")),
        describeDefect(
            TwinScenarioTest.class,
            "failedCollectionAfterARestartOnlyDelaysTheLoss",
            "COMPLETE_COLLECTION_HAS_EVERY_FINDING",
            new SourceMutant(
                COORDINATOR, "coordinator.attempt.SegmentCopier", "failures.put(agent, e);", "")),
        describeDefect(
            TwinScenarioTest.class,
            "failedCollectionAfterARestartOnlyDelaysTheLoss",
            "COMPLETE_COLLECTION_HAS_EVERY_FINDING",
            new SourceMutant(
                COORDINATOR,
                "coordinator.attempt.CollectionState",
                " && hasSufficientCopies(info);",
                ";")),
        describeDefect(
            TwinScenarioTest.class,
            "failedCollectionAfterARestartOnlyDelaysTheLoss",
            "FAILED_COLLECTION_COSTS_ONLY_TIME",
            new SourceMutant(
                COORDINATOR,
                "coordinator.attempt.CopyCollector",
                "failures.values().stream().sorted().toList()",
                "earlier.failures().isEmpty() ? List.copyOf(failures.values()) : earlier.failures()")),
        describeDefect(
            TwinScenarioTest.class,
            "failedCollectionAfterARestartOnlyDelaysTheLoss",
            "Provider not found",
            new SourceMutant(
                "checker/recording",
                "recording.RecordingArchive",
                "catch (ProviderNotFoundException e) {",
                "catch (ProviderNotFoundException e) { if (true) throw e;")),
        describeDefect(
            MachineScenarioTest.class,
            "slowAgentOfTheControllerOnlyDelaysAFault",
            "LOST_MACHINE_COSTS_ONLY_A_RERUN",
            new SourceMutant(
                CONTROLLER,
                "controller.agents.AgentGroup",
                "HarnessFailureRules.AGENT_LEASE",
                "REPLY_TIMEOUT")),
        describeDefect(
            MachineScenarioTest.class,
            "powerCutThatAStalledAgentInterruptsLeavesNoFrozenCluster",
            "LOST_MACHINE_COSTS_ONLY_A_RERUN",
            new SourceMutant(CONTROLLER, "controller.fault.FaultRun", "frozen.isEmpty()", "true")),
        describeDefect(
            MachineScenarioTest.class,
            "waitingCommitOfALostWorkerIsNoAnomaly",
            "ANOMALY",
            new SourceMutant(
                RULES,
                "rules.trial.AnomalyFinder",
                ".union(classes.getIdentities(Outcome.UNCOVERED))",
                "")));
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void scenarioDetectsItsDefect(
      Class<?> testClass,
      String scenario,
      String expectedMessage,
      List<SourceMutant> mutants,
      @TempDir Path directory)
      throws Exception {
    for (SourceMutant other : mutants.subList(1, mutants.size())) {
      other.compileClass(directory);
    }
    assertThat(mutants.get(0).findTestFailure(testClass, scenario, directory))
        .get(InstanceOfAssertFactories.THROWABLE)
        .hasStackTraceContaining(expectedMessage);
  }

  /** A situation with several guards needs a mutant of each. */
  private static Arguments describeDefect(
      Class<?> testClass, String scenario, String expectedMessage, SourceMutant... mutants) {
    return Arguments.argumentSet(
        scenario + " without " + mutants[0].className(),
        testClass,
        scenario,
        expectedMessage,
        List.of(mutants));
  }
}
