package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * A finding that the ledger or an agent has recorded outlasts every later failure of the harness.
 */
public class RecordedFindingsTest {
  private final FakeTrial trial = FakeTrial.ofRounds(3).electAfterEachKill();

  @Test
  void replacementPublishesACommittedRoundBeforeItAborts() {
    FakeAgent ledgerAgent = trial.moveToOwnAgent("ledger-1");
    trial.rows.absent.add(1, 11, 30);
    trial.readListener =
        () -> {
          trial.agent.segmentsWritable = false;
          ledgerAgent.segmentsWritable = false;
        };
    trial.agent.restoreListener =
        () -> {
          trial.agent.restoreListener = () -> {};
          ledgerAgent.segmentsWritable = true;
          trial.agent.eventDelayMillis = 500;
          restartMachineAfter(trial, 0);
        };

    Invalidity abort = trial.runToAbort();

    assertThat(abort.cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(ledgerAgent.segments.listSegments()).as("segments after the abort").isNotEmpty();
    assertThat(ledgerAgent.segments.listFindings())
        .extracting(round -> round.lossBounds().lower())
        .containsExactly(20L);
  }

  @Test
  void committedRoundCountsIfNoControllerOutlastsItsDecision() {
    trial.rows.absent.add(1, 11, 30);
    trial.readListener = () -> trial.agent.eventDelayMillis = 500;
    killControllerAtDecision(trial, "/result");

    assertThat(trial.agent.segments.listFindings())
        .as("rounds with a loss")
        .anyMatch(round -> round.lossBounds().lower() == 20);
  }

  @Test
  void cleanRoundIsNotKeptByItsProposal() {
    killControllerAtDecision(trial, "/result");

    assertThat(trial.agent.segments.getIndex().listPendingProposals()).isNotEmpty();
    assertThat(trial.agent.segments.listFindings()).noneMatch(RoundFindings::finished);
  }

  @Test
  void committedFailureCountsIfNoControllerOutlastsItsDecision() {
    trial.cluster.restoreFailure = new IOException("diverged");
    killControllerAtDecision(trial, "rounds/failure");

    assertOneUnresolvedRound(trial);
  }

  @Test
  void committedFinalFailureCountsIfNoControllerOutlastsItsDecision() {
    FakeTrial single = createSingleRound(100);
    single.cluster.preparationFailure = new IOException("the table is corrupt");
    killControllerAtDecision(single, "final-read/failure");

    assertOneUnresolvedRound(single);
  }

  @Test
  void committedReplicationFailureCountsIfNoControllerOutlastsItsDecision() {
    trial.cluster.restoreListener =
        () ->
            trial.runAt(
                trial.simulator.getNowMillis() + 100,
                () -> trial.cluster.replicationFailure = new IOException("no replica"));
    killControllerAtDecision(trial, "round-2/fault/end");

    assertOneUnresolvedRound(trial);
  }

  @Test
  void committedDamageCountsIfNoControllerOutlastsItsDecision() {
    trial.agent.restoreObservations.add(
        new RestoreObservation(1, "database-1", RestoreObservation.Kind.MISSING_ROWS, 4, ""));
    killControllerAtDecision(trial, "restore/0");

    assertOneUnresolvedRound(trial);
  }

  @Test
  void committedIntermediateLossCountsIfNoControllerOutlastsItsDecision() {
    trial.cluster.linearLog = null;
    trial.rows.absent.add(1, 11, 30);
    killControllerAtDecision(trial, "/read/0");

    Invalidity abort = InvalidityRules.COORDINATOR_EXIT;
    assertThat(tallyRounds(trial.agent.segments, abort).withLoss()).isEqualTo(1);
    assertThat(
            UncommittedHistory.createRecording(
                    trial.agent.segments.reconcile(abort).trial().withObservations(null),
                    List.of(),
                    trial.agent.segments)
                .events())
        .noneMatch(event -> event.kind().equals(EventKinds.DECISION_PROPOSED));
  }

  @Test
  void replacementAdoptsAnIntermediateReadThatOnlyAnAgentStored() {
    trial.cluster.linearLog = null;
    trial.rows.absent.add(1, 11, 30);
    List<ReadObservation> proposedReads = new ArrayList<>();
    replaceControllerAtSegment(
        trial,
        segment -> !segment.reads().isEmpty(),
        segment -> {
          proposedReads.addAll(segment.trial().observations().getRound(1).intermediateReads());
          assertThat(trial.ledger.getDecisions().keySet())
              .noneMatch(key -> key.endsWith("/read/0"));
        });

    assertThat(trial.runToRecording().observations().getRound(1).intermediateReads())
        .first()
        .isEqualTo(proposedReads.get(0));
  }

  @Test
  void replacementAdoptsAFinalFailureThatOnlyAnAgentStored() {
    FakeTrial single = createSingleRound(100);
    single.cluster.preparationFailure = new IOException("the table is corrupt");
    replaceControllerAtSegment(
        single,
        segment -> segment.trial().observations().roundsFailure() != null,
        segment -> single.cluster.preparationFailure = null);

    assertThat(single.runToRecording().invalidity().reason()).isEqualTo(Reason.FINAL_READ_FAILED);
  }

  @Test
  void abortAwaitsTheDecisionOfARound() {
    trial.rows.absent.add(1, 11, 30);
    trial.largeValueListener =
        () -> {
          if (!trial.storedRows.isEmpty()) {
            trial.ledger.getProcess().pause(15_000 * Simulator.MILLISECOND);
            trial.agent.machineFault = UnplannedFault.Kind.VOLUME_FAILED;
          }
        };

    Invalidity abort = trial.runToAbort();

    assertThat(abort.firstDisturbedRound()).isEqualTo(2);
    assertThat(tallyRounds(trial.agent.segments, abort).withLoss()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAFindingThatNoAgentCanStoreKeepsAFullDiskFromExemptingTheAttempt(boolean lost) {
    if (lost) {
      trial.rows.absent.add(1, 11, 30);
    }
    trial.readListener = () -> trial.agent.segmentsWritable = false;
    trial.agent.restoreListener = () -> trial.agent.machineFault = UnplannedFault.Kind.DISK_FULL;

    assertThat(attributeToFullDisk(trial, trial.runToAbort()).cause())
        .isEqualTo(lost ? null : Invalidity.Cause.DISK_FULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAFinalLossThatNoAgentCanStoreKeepsAFullDiskFromExemptingTheAttempt(boolean lost) {
    FakeTrial single = createSingleRound(lost ? 80 : 100);
    single.readListener =
        () -> {
          single.agent.segmentsWritable = false;
          single.agent.machineFault = UnplannedFault.Kind.DISK_FULL;
        };
    single.writtenChecksums =
        CompletableFuture.failedFuture(new IOException("No space left on device"));

    assertThat(attributeToFullDisk(single, single.runToAbort()).cause())
        .isEqualTo(lost ? null : Invalidity.Cause.DISK_FULL);
  }

  @Test
  void settingsChangeIsPublishedAtOnce() {
    trial.agent.restoreListener = () -> trial.cluster.fsync = "off";
    trial.agent.stepListener =
        name -> {
          if (trial.cluster.fsync.equals("off")) {
            trial.killController();
            trial.stopRequest.complete(null);
            trial.agent.segmentsWritable = false;
            trial.runAt(trial.simulator.getNowMillis() + 100, trial::startController);
          }
        };
    trial.runAttempt();

    assertThat(
            trial
                .agent
                .segments
                .reconcile(Invalidity.describeLostMajority(null))
                .trial()
                .observations()
                .listChangedServers())
        .isNotEmpty();
  }

  @Test
  void replacementDoesNotRepeatARestoreThatFailed() {
    trial.cluster.restoreFailure = new IOException("diverged");
    trial.agent.segmentListener =
        segment -> {
          if (segment.recording().trial().observations().roundsFailure() == null) {
            return false;
          }
          trial.agent.segmentListener = later -> false;
          trial.cluster.restoreFailure = null;
          trial.runAt(trial.simulator.getNowMillis() + 100, trial::startController);
          return true;
        };

    assertThat(trial.runToRecording().observations().roundsFailure()).isNotNull();
  }

  @Test
  void restartExcusesNoRestoreThatFailed() {
    trial.cluster.restoreFailure = new IOException("diverged");
    restartMachineAtSegment(
        trial,
        segment -> segment.trial().observations().roundsFailure() != null,
        () -> trial.cluster.restoreFailure = null);

    Invalidity abort = trial.runToAbort();

    assertThat(tallyRounds(trial.agent.segments, abort).unresolved()).isEqualTo(1);
  }

  @Test
  void stopRequestExcusesNoReplicationThatIsDown() {
    trial.cluster.restoreListener =
        () ->
            trial.runAt(
                trial.simulator.getNowMillis() + 100,
                () -> trial.cluster.replicationFailure = new IOException("no replica"));
    trial.runAt(40_000, () -> trial.stopRequest.complete(null));

    assertThat(trial.runToRecording().observations().roundsFailure()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartExcusesNoMissedFailover(boolean requiresFailover) {
    FakeTrial hung = FakeTrial.ofRounds(2, "fault.requires_failover=" + requiresFailover);
    hung.runAt(11_000, () -> hung.agent.exitedProcesses.add("database-1"));
    hung.agent.restartListener = () -> hung.cluster.setReplica("database-1", 1, null);
    restartMachineAtSegment(
        hung,
        segment ->
            segment.events().stream()
                .map(Event::kind)
                .anyMatch(EventKinds.DEADLINE_EXPIRED::equals),
        () -> {});

    Invalidity abort = hung.runToAbort();

    assertThat(tallyRounds(hung.agent.segments, abort).unresolved()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "silence", "pause"})
  void failoverAfterTheDeadlineIsOnlyLateWithoutADisturbanceInBetween(String disturbance) {
    FakeTrial late = FakeTrial.ofRounds(1);
    late.runAt(41_000, () -> late.agent.reachable = !disturbance.equals("silence"));
    late.runAt(43_500, () -> late.agent.reachable = true);
    if (disturbance.equals("pause")) {
      late.runAt(41_000, () -> late.stopController(43_500));
    }
    late.runAt(
        46_000,
        () -> {
          late.agent.machineFault =
              disturbance.equals("restart") ? UnplannedFault.Kind.AGENT_RESTARTED : null;
          late.cluster.electPrimary("database-2", 2);
        });

    assertThat(late.runToRecording().invalidity()).isNull();
    assertThat(
            late.stagedEvents.stream()
                .map(Event::kind)
                .anyMatch(EventKinds.DEADLINE_EXPIRED::equals))
        .isEqualTo(!disturbance.equals("none"));
  }

  @Test
  void restartExcusesNoFinalReadThatFailed() {
    FakeTrial single = createSingleRound(100);
    single.cluster.preparationFailure = new IOException("the table is corrupt");
    restartMachineAtStaging(single);

    TrialRecord recorded = single.runToRecording();

    assertThat(recorded.invalidity().reason()).isEqualTo(Reason.FINAL_READ_FAILED);
    assertThat(recorded.invalidity().cause()).isNull();
  }

  @Test
  void anomalyOfTheFinalReadOutlastsTheLossOfThePrimary() {
    FakeTrial single = createSingleRound(101);
    restartMachineAtStaging(single);

    Invalidity abort = single.runToAbort();

    assertThat(single.agent.segments.reconcile(abort).roundFindings())
        .flatExtracting(RoundFindings::reasons)
        .contains(Reason.ANOMALY);
  }

  @Test
  void failedListingHidesNoEarlierFinalLoss() {
    FakeTrial single = createSingleRound(80);
    single.staging =
        () -> {
          long nowMillis = single.simulator.getNowMillis();
          single.staging = Futures::createCompleted;
          single.finalState = createState(100);
          single.agent.segmentsReadable = false;
          single.runAt(nowMillis + 100, single::startController);
          single.runAt(nowMillis + 30_000, () -> single.agent.segmentsReadable = true);
          return new CompletableFuture<>();
        };

    assertThat(tallyRounds(single.agent.segments, single.runToAbort()).withLoss()).isEqualTo(1);
  }

  /** The coordinator attributes an abort again, with the faults that its own polls found. */
  /** A replacement controller's segment has the counters of a restarted worker. */
  @Test
  void restartedMachineLeavesNoLoadShortfall() {
    trial.agent.restoreListener =
        () -> {
          if (trial.storedRows.size() == 2) {
            trial.agent.restoreListener = () -> {};
            restartMachineAfter(trial, 0);
          }
        };
    Invalidity abort = trial.runToAbort();
    TrialResult result = trial.agent.segments.reconcile(abort);
    Observations observed = result.trial().observations();
    LoadObservation total = observed.totalLoad();
    LoadObservation restarted =
        new LoadObservation(total.millis(), total.scheduled(), 0, 0, 0, 0, Map.of());

    AttemptEvidence evidence =
        AttemptRules.assessAttempt(
            result.withTrial(result.trial().withObservations(observed.withTotalLoad(restarted))),
            null);

    assertThat(evidence.scheduledWrites()).isPositive();
    assertThat(evidence.unsentWrites()).isLessThan(evidence.scheduledWrites() / 100);
  }

  private static Invalidity attributeToFullDisk(FakeTrial aborted, Invalidity abort) {
    return new HarnessFailureRules(
            aborted.getPlan().settings().createProcessGraph(),
            List.of(new UnplannedFault(UnplannedFault.Kind.DISK_FULL, "worker-1", "")),
            List.of())
        .attributeError(abort);
  }

  /** No segment that follows the decision reaches the agent. */
  private static void killControllerAtDecision(FakeTrial running, String keySuffix) {
    BooleanSupplier decided =
        () ->
            running.ledger.getDecisions().keySet().stream()
                .anyMatch(key -> key.endsWith(keySuffix));
    running.agent.segmentFilter = () -> !decided.getAsBoolean();
    running.startController();
    while (!decided.getAsBoolean()) {
      assertThat(running.simulator.getNowMillis()).as(keySuffix).isLessThan(600_000);
      running.simulator.runNextEvent();
    }
    running.killController();
  }

  /** Runs {@code change} at the first segment that has {@code finding}, and drops its reply. */
  private static void replaceControllerAtSegment(
      FakeTrial running, Predicate<Recording> finding, Consumer<Recording> change) {
    running.agent.segmentListener =
        segment -> {
          if (!finding.test(segment.recording())) {
            return false;
          }
          running.agent.segmentListener = later -> false;
          change.accept(segment.recording());
          running.runAt(running.simulator.getNowMillis() + 100, running::startController);
          return true;
        };
  }

  private static void assertOneUnresolvedRound(FakeTrial ended) {
    assertThat(ended.agent.segments.listSegments()).as("segments").isNotEmpty();
    assertThat(tallyRounds(ended.agent.segments, InvalidityRules.COORDINATOR_EXIT).unresolved())
        .as("unresolved rounds")
        .isEqualTo(1);
  }

  private static RoundTally tallyRounds(SegmentList segments, Invalidity abort) {
    return AttemptRules.assessAttempt(segments.reconcile(abort), null).rounds();
  }

  private static void restartMachineAfter(FakeTrial running, long delayMillis) {
    running.runAt(
        running.simulator.getNowMillis() + delayMillis,
        () -> {
          running.agent.machineFault = UnplannedFault.Kind.AGENT_RESTARTED;
          running.startController();
        });
    if (delayMillis == 0) {
      running.killController();
    }
  }

  /** Runs {@code change} and restarts the machine at the first segment that has {@code finding}. */
  private static void restartMachineAtSegment(
      FakeTrial running, Predicate<Recording> finding, Runnable change) {
    running.agent.segmentListener =
        segment -> {
          boolean due = running.agent.machineFault == null && finding.test(segment.recording());
          if (due) {
            change.run();
            restartMachineAfter(running, 0);
          }
          return due;
        };
  }

  private static void restartMachineAtStaging(FakeTrial single) {
    single.staging =
        () -> {
          single.staging = Futures::createCompleted;
          single.cluster.removeNode("database-2");
          restartMachineAfter(single, 100);
          return new CompletableFuture<>();
        };
  }

  private static FakeTrial createSingleRound(long rowCount) {
    FakeTrial single = FakeTrial.ofRounds(1).electAfterEachKill();
    single.sealedOutcomes.add(1, 1, 100, Outcome.ACKNOWLEDGED, "database-2");
    single.finalState = createState(rowCount);
    return single;
  }

  private static RowScan createState(long rowCount) {
    IdentitySet stored = new IdentitySet();
    stored.add(1, 1, rowCount);
    return RowScan.of(stored);
  }
}
