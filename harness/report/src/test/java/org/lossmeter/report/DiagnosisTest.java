package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.report.SyntheticRounds.createEvent;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.report.view.RerunCommand;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.ObservationFactory;
import org.lossmeter.settings.SettingsLoader;

/** One round, in which a fault at 10 s is followed by a promotion at 15 s and a read at 30 s. */
class DiagnosisTest {
  private static final String OLD = "database-1";
  private static final String NEW = "database-2";
  private static final String OTHER = "database-3";

  private final List<Event> events = new ArrayList<>();
  private final List<RoleObservation> roles = new ArrayList<>();
  private final List<StepObservation> steps = new ArrayList<>();
  private final List<StepObservation> harnessSteps = new ArrayList<>();
  private final List<UnplannedFault> unplannedFaults = new ArrayList<>();
  private final Map<AckOrigin, IdentitySet> acksByOrigin = new HashMap<>();
  private boolean rateMeasured;
  private @Nullable Invalidity invalidity;

  @BeforeEach
  void startCluster() {
    addRole(0, OLD, NodeRole.PRIMARY, 1, "first");
    addRole(0, NEW, NodeRole.REPLICA, 1, "first");
    addRole(0, OTHER, NodeRole.REPLICA, 1, "first");
    steps.add(SyntheticObservations.createKill(OLD, 10_000));
  }

  @Test
  void measuresOnlyTimeInWhichNoWorkerHadAcks() {
    failOver(10_000, "first");
    events.add(new Event("worker-2", EventKinds.ACKS_STARTED, OLD, Map.of()).withMillis(0));
    events.add(
        new Event("agent", EventKinds.PROCESS_EXIT, "worker-2", Map.of()).withMillis(11_000));

    assertThat(diagnoseTrial().writeDowntimeMillis()).containsExactly(4_100L);
  }

  @ParameterizedTest
  @CsvSource({"true, 25000, 5100", "false, 25000, 5100", "true, 9550, 0", "false, 9550, 0"})
  void stoppedWorkerReceivesNoAcksUntilItsKill(
      boolean planned, long pauseEndMillis, long expectedMillis) {
    failOver(10_000, "first");
    events.add(new Event("worker-2", EventKinds.ACKS_STARTED, OLD, Map.of()).withMillis(9_000));
    events.add(
        new Event("agent", EventKinds.PROCESS_EXIT, "worker-2", Map.of()).withMillis(25_000));
    if (planned) {
      addWorkerPause(9_500, pauseEndMillis);
    } else {
      unplannedFaults.add(
          new UnplannedFault(UnplannedFault.Kind.STOPPED, "worker-2", "", 7_500L, pauseEndMillis));
    }

    assertThat(diagnoseTrial().writeDowntimeMillis()).containsExactly(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"25000, 5100", "9550, 0"})
  void secondStopDoesNotShortenAPause(long firstEndMillis, long expectedMillis) {
    addWorkerPause(20_000, 25_000);

    stoppedWorkerReceivesNoAcksUntilItsKill(true, firstEndMillis, expectedMillis);
  }

  private void addWorkerPause(long startMillis, long endMillis) {
    harnessSteps.add(
        new StepObservation(
            "stop",
            "signal",
            List.of("worker-2"),
            List.of(),
            startMillis,
            endMillis,
            StepObservation.Status.APPLIED,
            "",
            List.of(),
            new ActionProperties(
                ActionProperties.Impact.PAUSE, ActionProperties.Evidence.PROCESSES)));
  }

  /** The only worker is stopped at 10 s, and the controller's previous poll was at 4 s. */
  @Test
  void datesTheLastAckBeforeAnUnplannedStop() {
    events.add(new Event("worker-2", EventKinds.ACKS_STARTED, OLD, Map.of()).withMillis(0));
    unplannedFaults.add(
        new UnplannedFault(UnplannedFault.Kind.STOPPED, "worker-2", "", 4_000L, 14_000L));
    events.add(createEvent(EventKinds.WORKER_STOPPED, "worker-2", 10_040));
    events.add(
        new Event("agent", EventKinds.PROCESS_EXIT, "worker-2", Map.of()).withMillis(14_500));
    addAcks(NEW, 15_100, 30_000);

    assertThat(diagnoseTrial().writeDowntimeMillis()).containsExactly(5_060L);
  }

  /** A killed worker leaves the stopped state shortly before its exit. */
  @ParameterizedTest
  @CsvSource({"14480, 5100", "10050, 600"})
  void usesAWorkerStopThatNoPollSaw(long continueMillis, long expectedMillis) {
    events.add(new Event("worker-2", EventKinds.ACKS_STARTED, OLD, Map.of()).withMillis(0));
    events.add(createEvent(EventKinds.WORKER_STOPPED, "worker-2", 10_000));
    events.add(createEvent(EventKinds.WORKER_CONTINUED, "worker-2", continueMillis));
    events.add(createEvent(EventKinds.PROCESS_EXIT, "worker-2", 14_500));
    addAcks(NEW, 15_100, 30_000);

    assertThat(diagnoseTrial().writeDowntimeMillis()).containsExactly(expectedMillis);
  }

  @Test
  void givesNoDowntimeAcrossATakeover() {
    failOver(10_000, "first");
    events.add(createEvent(EventKinds.CONTROLLER_TAKEOVER, "controller", 4_000));
    events.add(createEvent(EventKinds.CONTROLLER_TAKEOVER, "controller", 30_500));
    assertThat(diagnoseTrial().totalDowntimeMillis()).containsExactly(5_100L);

    events.add(createEvent(EventKinds.CONTROLLER_TAKEOVER, "controller", 12_000));

    assertThat(diagnoseTrial().writeDowntimeMillis()).containsOnlyNulls();
    assertThat(diagnoseTrial().totalDowntimeMillis()).containsOnlyNulls();
    assertThat(diagnoseTrial().unrecoveredRounds()).isEmpty();
  }

  /** The read starts at 30 s, and the restore follows it. */
  @Test
  void acksAfterTheReadDoNotEndTheRoundsOutage() {
    addAcks(OLD, 0, 10_000);
    addAcks(NEW, 32_000, 40_000);

    assertThat(diagnoseTrial().totalDowntimeMillis()).containsOnlyNulls();
    assertThat(diagnoseTrial().unrecoveredRounds()).containsExactly(1);
  }

  @Test
  void roundThatALostMachineEndedHasNoDowntime() {
    addAcks(OLD, 0, 10_000);
    invalidity = InvalidityRules.describeLostAgents("lost").withFirstDisturbedRound(1);

    assertThat(diagnoseTrial().unrecoveredRounds()).isEmpty();
    assertThat(diagnoseTrial().totalDowntimeMillis()).containsOnlyNulls();
  }

  /** The load ends at 30 s, and its pending writes are acknowledged before the read ends. */
  @Test
  void gapAcrossTheEndOfTheLoadIsNoPermanentOutage() {
    addAcks(OLD, 0, 10_000);
    addAcks(NEW, 15_100, 28_500);
    addAcks(NEW, 30_500, 30_600);

    assertThat(diagnoseTrial().unrecoveredRounds()).isEmpty();
    assertThat(diagnoseTrial().totalDowntimeMillis()).containsExactly(7_100L);
  }

  @Test
  void reportsFinalOutageThatIsShorterThanAnEarlierOne() {
    addAcks(OLD, 0, 10_000);
    addAcks(NEW, 20_000, 25_000);

    assertThat(diagnoseTrial().totalDowntimeMillis()).containsOnlyNulls();
    assertThat(diagnoseTrial().unrecoveredRounds()).containsExactly(1);
  }

  /** The step at 4 s stops the acks, and the step "fault" follows at 10 s. */
  @ParameterizedTest
  @CsvSource({
    "LINK_OUTAGE, database-1, 5100",
    "PAUSE, database-3, 5100",
    "PAUSE, database-1, 11100",
    "EXIT, database-1, 11100"
  })
  void outageThatOnlyPreparesTheFaultIsNoDowntime(
      ActionProperties.Impact impact, String target, long expectedMillis) {
    steps.add(
        0,
        new StepObservation(
            "prepare",
            "synthetic",
            List.of(target),
            List.of(),
            4_000,
            10_000L,
            StepObservation.Status.APPLIED,
            "",
            List.of(),
            new ActionProperties(impact, ActionProperties.Evidence.NONE)));
    failOver(4_000, "first");

    assertThat(diagnoseTrial().totalDowntimeMillis()).containsExactly(expectedMillis);
    assertThat(diagnoseTrial().writeDowntimeMillis()).containsExactly(expectedMillis);
  }

  @Test
  void sumsEveryOutageOfRound() {
    addAcks(OLD, 0, 10_000);
    addAcks(OLD, 12_560, 13_000);
    addAcks(NEW, 21_940, 30_000);

    assertThat(diagnoseTrial().writeDowntimeMillis()).containsExactly(8_940L);
    assertThat(diagnoseTrial().totalDowntimeMillis()).containsExactly(11_500L);
    assertThat(TrialText.format(analyzeTrial()))
        .contains("Writes were down for 11.5 s. The longest single gap was 8.94 s.");
  }

  @Test
  void excludesIntervalsBetweenSparseWritesFromDowntime() {
    for (long millis = 0; millis <= 30_000; millis += 500) {
      if (millis <= 10_000 || millis >= 15_000) {
        addAcks(millis <= 10_000 ? OLD : NEW, millis, millis);
      }
    }

    assertThat(diagnoseTrial().totalDowntimeMillis()).containsExactly(5_000L);
  }

  @Test
  void statesHowLongDeposedPrimaryAcknowledged() {
    failOver(10_000, "first");
    addAcks(OLD, 21_930, 24_130);

    assertThat(TrialText.format(analyzeTrial("replication.mode=async")))
        .contains("for 2.2 s in total, the last one 9.13 s after the promotion");
  }

  @Test
  void givesNoDowntimeWithoutEventsOrIfAcksNeverResume() {
    assertThat(diagnoseTrial().writeDowntimeMillis()).containsOnlyNulls();
    assertThat(diagnoseTrial().unrecoveredRounds()).isEmpty();

    addAcks(OLD, 0, 10_000);

    assertThat(diagnoseTrial().writeDowntimeMillis()).containsOnlyNulls();
    assertThat(diagnoseTrial().unrecoveredRounds()).containsExactly(1);
  }

  @Test
  void blamesNoUnsafeSettingWithoutObservation() {
    failOver(10_000, "first");
    Stream.of(
            LossMechanism.CANCELLED_COMMIT,
            LossMechanism.NO_REPLICA_WAIT,
            LossMechanism.BACKLOG_LOST_AT_RESTART)
        .forEach(this::addPossibleCause);
    events.add(createEvent(EventKinds.BACKLOG_DISCARDED, NEW, 15_000, "records", "many"));

    assertThat(
            findMechanisms(
                "replication.fallback_timeout=1s",
                "replication.ack_point=receive",
                "failover.require_quorum=false",
                "failover.apply_backlog=false",
                "failover.promotion=first-reachable"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "database-1,14000,1s,fallback",
    "database-2,14000,1s,''",
    "database-1,10000,1s,''",
    "database-1,14000,never,''",
    "database-1,20000,1s,two_primaries fallback"
  })
  void requiresAcksAfterFallbackOfSameNode(
      String node, long lastAckMillis, String timeout, String expected) {
    failOver(lastAckMillis, "first");
    events.add(createEvent(EventKinds.FALLBACK_TO_ASYNC, node, 11_000));
    events.add(createEvent(EventKinds.FALLBACK_TO_ASYNC, node, 11_100));

    assertThat(findMechanisms("replication.fallback_timeout=" + timeout)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"5,duplicate_key", "4,''"})
  void requiresADuplicateKeyForEachLostWrite(String ackCount, String expected) {
    failOver(10_000, "first");
    addAcks(OLD, 12_000, 12_010, "duplicate_keys", ackCount);

    assertThat(findMechanisms()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"5,cancelled_commit", "4,''"})
  void requiresAnAckAfterCancelForEachLostWrite(String ackCount, String expected) {
    failOver(10_000, "first");
    addPossibleCause(LossMechanism.CANCELLED_COMMIT);
    addAcks(OLD, 12_000, 12_010, "after_cancel", ackCount);

    assertThat(findMechanisms()).isEqualTo(expected);
  }

  /** The acks stop at 10 s, and the five lost ones arrive at 14 s. */
  @ParameterizedTest
  @CsvSource({
    "both, 2s, 0, true, true, cancelled_commit",
    "both, 10s, 1, false, true, cancelled_commit",
    "both, 10s, 0, true, true, ''",
    "both, 2s, 0, false, true, ''",
    "both, 2s, 1, true, false, ''",
    "close, 2s, 0, true, true, ''"
  })
  void attributesACommitGroupToItsCancelledLeader(
      String timeoutAction,
      String timeout,
      String ackAfterCancelCount,
      boolean linksStalled,
      boolean groupsWait,
      String expected) {
    failOver(10_000, "first");
    addPossibleCause(LossMechanism.CANCELLED_COMMIT);
    if (groupsWait) {
      addPossibleCause(LossMechanism.CANCELLED_GROUP);
    }
    if (linksStalled) {
      addStep("link-stall", OLD, NEW, OTHER);
    }
    addAcks(OLD, 14_000, 14_010, "after_cancel", ackAfterCancelCount);

    assertThat(findMechanisms("load.on_timeout=" + timeoutAction, "load.timeout=" + timeout))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"semi-sync,backlog_lost_at_restart", "async,async_replication"})
  void blamesReplicaRestartOnlyByElimination(String mode, String expected) {
    failOver(10_000, "second");
    addPossibleCause(LossMechanism.BACKLOG_LOST_AT_RESTART);

    assertThat(findMechanisms("replication.mode=" + mode)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "receive,database-2,second,unsynced_replica",
    "fsync,database-2,second,''",
    "receive,database-2,first,''",
    "receive,ledger-1,second,''"
  })
  void requiresPowerCutOfReplicaThatConfirmsBeforeFsync(
      String ackPoint, String node, String newProcess, String expected) {
    failOver(10_000, newProcess);
    events.add(createEvent(EventKinds.POWER_CUT, node, 10_000, "discarded_bytes", "10"));

    assertThat(findMechanisms("replication.ack_point=" + ackPoint)).isEqualTo(expected);
  }

  @Test
  void reportsAReducedRate() {
    assertThat(TrialText.format(analyzeTrial())).doesNotContain("reduced rate");
    events.add(createEvent(EventKinds.RATE_REDUCED, "", 20_000, "round", "1"));

    assertThat(diagnoseTrial().reducedRateRounds()).containsExactly(1);
    assertThat(TrialText.format(analyzeTrial()))
        .containsPattern("In 1 round, .*\\s*reduced\\s+rate");
  }

  @Test
  void reportsLocalProgramsOnlyIfAnAgentRecordedThem() {
    assertThat(diagnoseTrial().localPrograms()).isFalse();
    events.add(createEvent(EventKinds.LOCAL_PROGRAMS, OLD, -1_000));

    TrialView view = new TrialView(analyzeTrial());

    assertThat(view.formatRerunCommand().orElseThrow()).contains("--local-config FILE");
    assertThat(TrialText.format(view.result()))
        .containsPattern("Reproduce: .* --local-config FILE")
        .containsPattern("Rerun: .* --local-config FILE");
  }

  @Test
  void namesCandidateThatOnlyTheElectionFoundUnreachable() {
    failOver(13_000, "second");
    roles.add(RoleObservation.ofRole(10_100, NEW, NodeRole.UNREACHABLE));
    events.add(createEvent(EventKinds.CANDIDATE_UNREACHABLE, OTHER, 14_900, "term", "2"));

    assertThat(diagnoseTrial("failover.require_quorum=false").explanations().get(0).causes())
        .extracting(LossCause::observed)
        .containsExactly(
            "database-2 had been down or cut off from database-1, and was promoted while database-3 was unreachable.");
  }

  @Test
  void addsCancelRemedyToFixThatMakesCommitsWait() {
    failOver(10_000, "first");
    events.add(
        LossCause.of(LossMechanism.CANCELLED_COMMIT, "", "", "", "load.on_timeout=close")
            .toEvent(OLD));

    assertThat(diagnoseTrial("replication.mode=async").explanations().get(0).causes())
        .hasSize(1)
        .flatExtracting(LossCause::overrides)
        .contains("replication.mode=semi-sync", "load.on_timeout=close");
  }

  @Test
  void statesHowFarPromotedReplicaLaggedInItsOwnTerm() {
    failOver(10_000, "first");
    events.add(
        createEvent(
            EventKinds.CANDIDATE_POSITION, OTHER, 14_000, "term", "3", "received", "99999"));
    events.add(
        createEvent(
            EventKinds.CANDIDATE_POSITION,
            OTHER,
            14_900,
            "term",
            "2",
            "received",
            "5112",
            "unit",
            "records"));
    events.add(
        createEvent(EventKinds.CANDIDATE_POSITION, NEW, 14_900, "term", "2", "received", "1000"));

    assertThat(diagnoseTrial("failover.promotion=most-applied").explanations().get(0).causes())
        .extracting(LossCause::observed)
        .containsExactly(
            "database-2 was promoted 4,112 records behind database-3, by the policy most-applied.");
  }

  @Test
  void findsPromotionOfReturnedReplicaWithoutQuorum() {
    failOver(13_000, "second");
    roles.add(RoleObservation.ofRole(10_100, NEW, NodeRole.UNREACHABLE));
    roles.add(RoleObservation.ofRole(13_100, OTHER, NodeRole.UNREACHABLE));

    assertThat(findMechanisms("failover.require_quorum=false")).isEqualTo("no_quorum");
  }

  @ParameterizedTest
  @CsvSource({"true, stale_candidate", "false, ''"})
  void findsStaleReplicaThatAnotherToolPreferredToARestartedOne(
      boolean successorWasCutOff, String expected) {
    failOver(12_000, "first");
    if (successorWasCutOff) {
      addStep("link-stall", OLD, NEW);
    }
    roles.add(RoleObservation.ofRole(12_100, OTHER, NodeRole.UNREACHABLE));
    addRole(13_000, OTHER, NodeRole.REPLICA, 1, "second");

    assertThat(findMechanisms("failover.manager=external")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"link-delay, no_quorum", "link-limit, no_quorum", "link-stall, ''"})
  void slowReplicaIsAheadOfOneThatWasCutOff(String otherAction, String expected) {
    failOver(12_000, "first");
    addStep("link-stall", OLD, NEW);
    addStep(otherAction, OLD, OTHER);
    roles.add(RoleObservation.ofRole(12_100, OTHER, NodeRole.UNREACHABLE));

    assertThat(findMechanisms("failover.manager=external")).isEqualTo(expected);
  }

  /** The steps begin 1.9 s before the last ack. */
  @ParameterizedTest
  @CsvSource({
    "1s, outbound, 100ms, stale_candidate",
    "1s, inbound, 100ms, ''",
    "100ms, outbound, 1s, ''",
    "1s, outbound, 1s, ''",
    "5s, outbound, 3s, ''"
  })
  void findsStaleReplicaThatWasDelayedMoreThanTheOther(
      String successorDelay, String direction, String otherDelay, String expected) {
    failOver(12_000, "first");
    addNamedStep("successor", "link-delay", OLD, NEW);
    addNamedStep("other", "link-delay", OLD, OTHER);
    String step =
        "{name: %s, action: link-delay, target: %s, peers: [%s], direction: %s, delay: %s}";
    String plannedSteps =
        "fault.steps=[%s, %s, {name: fault, action: signal, signal: kill, target: primary}]"
            .formatted(
                step.formatted("successor", OLD, NEW, direction, successorDelay),
                step.formatted("other", OLD, OTHER, "outbound", otherDelay));

    assertThat(findMechanisms("failover.manager=external", plannedSteps)).isEqualTo(expected);
  }

  @Test
  void findsLostSiteOnlyIfTheSuccessorIsInAnotherOne() {
    failOver(13_000, "second");
    roles.add(RoleObservation.ofRole(13_100, OTHER, NodeRole.UNREACHABLE));
    String layout = "conditions.sites={east: [" + OLD + ", %s], west: [%s]}";

    assertThat(findMechanisms(layout.formatted(OTHER, NEW))).isEqualTo("lost_site");
    assertThat(findMechanisms(layout.formatted(NEW, OTHER))).doesNotContain("lost_site");
  }

  @Test
  void doesNotBlameAsyncForSecondWritablePrimary() {
    failOver(10_000, "first");
    addRole(17_000, OLD, NodeRole.PRIMARY, 1, "second");
    addAcks(OLD, 17_000, 25_000);

    assertThat(findMechanisms("replication.mode=async", "failover.restart_as_primary=true"))
        .isEqualTo("two_primaries restarted_primary");
  }

  /** The link heals after the promotion, and the other replica still follows the old primary. */
  @ParameterizedTest
  @CsvSource({"14900,''", "15200,two_primaries", "16000,two_primaries"})
  void findsAcksThatAnotherReplicaConfirmedAfterAnUnfencedPromotion(
      long lastAckMillis, String expected) {
    failOver(10_000, "first");
    addStep("link-stall", OLD, NEW, OTHER);
    addAcks(OLD, lastAckMillis - 100, lastAckMillis);

    assertThat(findMechanisms("failover.manager=external")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"15200,stale_candidate", "18000,two_primaries stale_candidate"})
  void namesAnUnfencedPrimaryBesideAStaleCandidate(long lastAckMillis, String expected) {
    failOver(lastAckMillis, "first");
    addStep("link-stall", OLD, NEW);

    assertThat(findMechanisms("failover.manager=external")).isEqualTo(expected);
  }

  @Test
  void doesNotBlameAsyncForEmptyRestartedPrimary() {
    addAcks(OLD, 0, 10_000);
    addStep("wipe", OLD);
    addRole(12_000, OLD, NodeRole.PRIMARY, 1, "second");

    assertThat(findMechanisms("replication.mode=async")).isEqualTo("replaced_disk");
  }

  @Test
  void acksAfterCancelAreNoEvidenceThatTheWaitEnded() {
    failOver(10_000, "first");
    Stream.of(NEW, OTHER)
        .forEach(node -> roles.add(RoleObservation.ofRole(10_050, node, NodeRole.UNREACHABLE)));
    addPossibleCause(LossMechanism.NO_REPLICA_WAIT);
    addAcks(OLD, 12_000, 12_010, "after_cancel", "5");
    assertThat(findMechanisms("replication.fallback_timeout=10s")).isEqualTo("no_replica_wait");
    // A server that falls back only without replicas is recorded with this timeout.
    assertThat(findMechanisms("replication.fallback_timeout=1ms")).isEqualTo("no_replica_wait");

    addPossibleCause(LossMechanism.CANCELLED_COMMIT);
    assertThat(findMechanisms("replication.fallback_timeout=10s")).isEqualTo("cancelled_commit");
  }

  @Test
  void blamesAPrimaryThatOutlastsItsSuccessor() {
    roles.clear();
    addRole(0, NEW, NodeRole.PRIMARY, 0, "first");
    roles.add(RoleObservation.ofRole(10_100, NEW, NodeRole.UNREACHABLE));
    addRole(15_000, OLD, NodeRole.PRIMARY, 0, "first");
    addRole(20_000, NEW, NodeRole.PRIMARY, 0, "first");
    addRole(21_000, OLD, NodeRole.REPLICA, 0, "second");

    assertThat(findMechanisms()).isEqualTo("returned_primary");
  }

  @ParameterizedTest
  @CsvSource({"14000,changed_setting", "10000,''"})
  void requiresAcksAfterSettingChange(long lastAckMillis, String expected) {
    failOver(lastAckMillis, "first");
    addStep("change-setting", OLD);

    assertThat(findMechanisms()).isEqualTo(expected);
    assertThat(findMechanisms("replication.mode=async")).isEqualTo("async_replication");
  }

  @ParameterizedTest
  @CsvSource({"database-2,stale_candidate", "database-3,''"})
  void blamesOperatorOnlyForPromotingImpairedReplica(String impairedReplica, String expected) {
    failOver(14_000, "first");
    addStep("link-stall", OLD, impairedReplica);
    addStep("promote", NEW);

    assertThat(findMechanisms()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"database-2,12000,emptied_replica", "database-3,12000,''", "database-2,20000,''"})
  void requiresAbortedCopyOnSuccessorBeforeItsPromotion(String node, long millis, String expected) {
    failOver(11_000, "first");
    addPossibleCause(LossMechanism.EMPTIED_REPLICA);
    events.add(
        createEvent(
            EventKinds.SERVER_LOG,
            node,
            millis,
            "mechanism",
            "emptied_replica",
            "text",
            "aborted"));

    assertThat(findMechanisms()).isEqualTo(expected);
  }

  @Test
  void findsPromotionOfWipedReplica() {
    failOver(14_000, "first");
    addStep("wipe", NEW);

    assertThat(findMechanisms("replication.mode=async")).isEqualTo("emptied_replica");
  }

  /**
   * {@link #NEW} is the first primary here, and an operator makes its successor follow it again.
   */
  @Test
  void reportsNoPromotionOfAPrimaryThatOnlyRestarted() {
    roles.clear();
    steps.clear();
    addRole(0, NEW, NodeRole.PRIMARY, 1, "first");
    addRole(0, OLD, NodeRole.REPLICA, 1, "first");
    addRole(0, OTHER, NodeRole.REPLICA, 1, "first");
    steps.add(SyntheticObservations.createKill(NEW, 10_000));
    roles.add(RoleObservation.ofRole(10_100, NEW, NodeRole.UNREACHABLE));
    addRole(15_000, OLD, NodeRole.PRIMARY, 2, "first");
    addRole(20_000, NEW, NodeRole.PRIMARY, 1, "second");
    addRole(20_100, OLD, NodeRole.REPLICA, 2, "first");
    addAcks(OLD, 15_100, 20_050);
    String[] overrides = {"failover.restart_as_primary=true", "replication.mode=async"};

    assertThat(findMechanisms(overrides)).isEqualTo("restarted_primary");
    assertThat(TrialText.format(analyzeTrial(overrides)))
        .contains("The old primary database-2 restarted and was writable again.")
        .doesNotContain("promoted");
  }

  @Test
  void fixMeasuresAnAutomaticRateAgain() {
    failOver(10_000, "first");
    rateMeasured = true;

    String text = TrialText.format(analyzeTrial("replication.mode=async", "load.rate=900"));

    assertThat(text)
        .containsPattern("Test the fix: .* load.rate=auto ")
        .containsPattern("Rerun with the fix: .* load.rate=auto ")
        .contains("load.rate=900");
  }

  @Test
  void givesEveryServerSettingOfFixAndNoReplicationValueThatMayContradictThem() {
    failOver(10_000, "first");
    events.add(LossCause.ofUnsafeSettings(Map.of("source_flag", "ON")).toEvent(OLD));
    events.add(LossCause.ofUnsafeSettings(Map.of("standbys", "ANY 1 (*)")).toEvent(OTHER));

    String text =
        TrialText.format(analyzeTrial("replication.mode=async", "replication.ack_point=receive"));

    assertThat(text).contains("On every server, set source_flag=ON, standbys=ANY 1 (*).");
    assertThat(RerunCommand.insertDirectory(text, Path.of("my trial")).lines().map(String::strip))
        .contains(
            "Test the fix: lossmeter reproduce 'my trial' --round 1 --set database.settings.source_flag=ON --set 'database.settings.standbys=ANY 1 (*)' --unset replication.mode --unset replication.ack_point");
    assertThat(text.lines().filter(line -> line.contains("Rerun with the fix")))
        .singleElement()
        .asString()
        .contains(
            "--set database.settings.source_flag=ON --set 'database.settings.standbys=ANY 1 (*)'")
        .doesNotContain("replication.");
  }

  @Test
  void statesThatLossDependsOnDefaultTimeoutAction() {
    failOver(10_000, "first");
    addPossibleCause(LossMechanism.CANCELLED_COMMIT);
    addAcks(OLD, 12_000, 12_010, "after_cancel", "5");

    assertThat(TrialText.format(analyzeTrial()))
        .contains("The loss of 5 writes depends on lossmeter's default load.on_timeout");
    assertThat(TrialText.format(analyzeTrial("load.on_timeout=cancel")))
        .doesNotContain("lossmeter's default");
  }

  @ParameterizedTest
  @CsvSource({"second,true", "first,false"})
  void warnsThatFixLeavesLossAtRestart(String newProcess, boolean expected) {
    failOver(10_000, newProcess);
    addPossibleCause(LossMechanism.BACKLOG_LOST_AT_RESTART);

    assertThat(TrialText.format(analyzeTrial("replication.mode=async")).contains("Loss can remain"))
        .isEqualTo(expected);
  }

  /** The discarded records may all be those of a primary in between, which no poll saw. */
  @ParameterizedTest
  @CsvSource({
    "false, semi-sync, backlog_discarded",
    "true, semi-sync, ''",
    "true, async, async_replication"
  })
  void electionExplainsNoLossOfAPrimaryThatAnUnobservedOneReplaced(
      boolean hasUnobservedPrimary, String mode, String expectedMechanisms) {
    failOver(10_000, "first");
    events.add(createEvent(EventKinds.BACKLOG_DISCARDED, NEW, 14_900, "records", "7"));
    if (hasUnobservedPrimary) {
      addAcks(OTHER, 12_000, 13_000);
    }

    assertThat(findMechanisms("replication.mode=" + mode)).isEqualTo(expectedMechanisms);
  }

  /** The old primary restarted, acknowledged write 5 and died again between two polls. */
  @ParameterizedTest
  @CsvSource({"first, backlog_discarded", "second, ''"})
  void electionExplainsNoLossOfAPrimaryWhoseRestartNoPollSaw(
      String lastProcess, String expectedMechanisms) {
    failOver(10_000, "first");
    events.add(createEvent(EventKinds.BACKLOG_DISCARDED, NEW, 14_900, "records", "7"));
    addAcks(OLD, 12_000, 12_050);
    for (int sequence = 1; sequence <= 5; sequence++) {
      acksByOrigin
          .computeIfAbsent(
              new AckOrigin(OLD, sequence == 5 ? lastProcess : "first", "1"),
              unused -> new IdentitySet())
          .add(1, sequence, sequence);
    }

    assertThat(findMechanisms("replication.mode=semi-sync")).isEqualTo(expectedMechanisms);
  }

  private void addStep(String action, String target, String... peers) {
    addNamedStep(action, action, target, peers);
  }

  private void addNamedStep(String name, String action, String target, String... peers) {
    steps.add(
        ObservationFactory.createStep(
            name,
            action,
            List.of(target),
            List.of(peers),
            10_100,
            null,
            StepObservation.Status.APPLIED,
            "",
            List.of()));
  }

  private void failOver(long lastAckMillis, String newProcess) {
    addAcks(OLD, 0, lastAckMillis);
    roles.add(RoleObservation.ofRole(lastAckMillis + 100, OLD, NodeRole.UNREACHABLE));
    addRole(15_000, NEW, NodeRole.PRIMARY, 2, newProcess);
    addAcks(NEW, 15_100, 30_000);
  }

  private void addAcks(String node, long startMillis, long endMillis, String... details) {
    events.add(createEvent(EventKinds.ACKS_STARTED, node, startMillis));
    events.add(createEvent(EventKinds.ACKS_STOPPED, node, endMillis, details));
  }

  private void addRole(long millis, String node, NodeRole role, int term, String process) {
    roles.add(new RoleObservation(millis, node, role, term, process, null, false));
  }

  private void addPossibleCause(LossMechanism mechanism) {
    Stream.of(OLD, NEW, OTHER)
        .map(LossCause.of(mechanism, "", "", "")::toEvent)
        .forEach(events::add);
  }

  private String findMechanisms(String... overrides) {
    return diagnoseTrial(overrides).explanations().get(0).causes().stream()
        .map(cause -> cause.mechanism().getLabel())
        .collect(Collectors.joining(" "));
  }

  private Diagnosis diagnoseTrial(String... overrides) {
    return analyzeTrial(overrides).diagnosis();
  }

  /** {@link #OLD} acknowledged five writes that are lost. */
  private TrialResult analyzeTrial(String... overrides) {
    roles.sort(Comparator.comparingLong(RoleObservation::millis));
    RoundObservation round =
        new RoundObservation(
            steps, true, 10_200L, null, null, null, null, new ReadObservation(NEW, 30_000, 31_000));
    Observations observations =
        ObservationFactory.createObservations(
            roles,
            List.of(round),
            harnessSteps,
            unplannedFaults,
            List.of(),
            List.of(),
            rateMeasured,
            new LoadObservation(30_000, 0, 0, 0, 0, 0, Map.of()),
            null);
    TrialRecord trial =
        SyntheticAttempt.LOSS.createTrialRecord(
            "a", "test", SettingsLoader.load(null, List.of(overrides), 2), Map.of());
    Outcomes outcomes = new Outcomes();
    outcomes.add(1, 1, 5, Outcome.ACKNOWLEDGED, OLD);
    outcomes.assignOrigins(acksByOrigin);
    return TrialAnalyzer.analyze(
        new Recording(
            trial.withObservations(observations).withInvalidity(invalidity),
            events,
            outcomes,
            List.of(),
            RowScan.empty(),
            RowScan.empty()));
  }
}
