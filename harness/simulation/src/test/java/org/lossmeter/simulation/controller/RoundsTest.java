package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.ledger.DecisionCompression;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.simulation.kernel.Simulator;

class RoundsTest {
  @Test
  void spreadsTheRoundsAndReadsEachFromThePreviousCursor() {
    FakeTrial trial = createTrial(4, "load.duration=130s");
    trial.runToRecording();

    List<RoundObservation> rounds = trial.getObservations().rounds();
    assertThat(rounds)
        .extracting(round -> round.faultStart().millis() / 10_000)
        .containsExactly(1L, 4L, 7L, 10L);
    List<String> names = rounds.stream().map(round -> round.read().name()).toList();
    assertThat(rounds)
        .extracting(round -> round.read().since())
        .containsExactly(null, names.get(0), names.get(1), null);
    assertThat(trial.stagedReads).containsOnlyKeys(names.subList(0, 3));
    assertThat(trial.worker.closedMarkers)
        .contains("fault", "round-4/fault", "round-4/lossmeter:window");
    assertThat(trial.getObservations().totalLoad().millis()).isGreaterThanOrEqualTo(130_000);
  }

  /** Each outage of 3 s prolongs the load, by 30 s in all. */
  @Test
  void spreadsTheRoundsOverTheWritesOfAProlongedLoad() {
    FakeTrial trial = createTrial(10, "load.writes=210000");
    trial.runToRecording();

    assertThat(trial.getObservations().rounds())
        .extracting(round -> (round.faultStart().sent() + 5_000) / 20_000)
        .containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
  }

  /** A decision is limited to 1 MiB, and the samples are not. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noDecisionHoldsARoundsSamples(boolean readFails) {
    FakeTrial trial = createTrial(2);
    if (readFails) {
      trial.runAt(15_000, () -> trial.worker.stopped = true);
    }
    trial.runToRecording();

    assertThat(trial.getObservations().rounds())
        .allMatch(round -> !round.samples().loadSamples().isEmpty());
    assertThat(trial.ledger.getDecisions().values())
        .map(
            value -> new String(DecisionCompression.decompressValue(value), StandardCharsets.UTF_8))
        .noneMatch(json -> json.contains("load_samples"));
  }

  @Test
  void takesTheCursorBeforeTheCheckpointAndDecidesTheResultBeforeTheRestore() {
    FakeTrial trial = createTrial(3);
    trial.worker.markerDelayMillis = 20;
    List<Long> resultCounts = new ArrayList<>();
    trial.agent.restoreListener =
        () ->
            resultCounts.add(
                trial.ledger.getDecisions().keySet().stream()
                    .filter(key -> key.endsWith("/result"))
                    .count());
    trial.runToRecording();

    assertThat(resultCounts).containsExactly(1L, 1L, 2L, 2L);
    ReadRequest second = trial.readRequests.get(1);
    assertThat(Long.parseLong(second.cursor()))
        .isLessThan(trial.worker.markerMillis.get(trial.readRequests.get(0).name()));
  }

  @ParameterizedTest
  @CsvSource({"none, 2", "ledger, 5", "controller, 5", "worker, 5"})
  void harnessStallDuringARestoreGivesTheNextLoadWindowItsFullLength(
      String process, long expectedSeconds) {
    FakeTrial trial = createTrial(2, "load.duration=4s", "fault.at=2s");
    trial.cluster.restoreFailure = new IOException("catching up");
    trial.cluster.restoreListener =
        () -> {
          trial.cluster.restoreListener = () -> {};
          long startMillis = trial.simulator.getNowMillis();
          trial.runAt(startMillis + 2_000, () -> trial.cluster.restoreFailure = null);
          trial.runAt(startMillis + 1_500, () -> trial.worker.stopped = false);
          switch (process) {
            case "ledger" -> trial.ledger.getProcess().pause(3_000 * Simulator.MILLISECOND);
            case "controller" -> trial.stopController(startMillis + 1_500);
            case "worker" -> trial.worker.stopped = true;
            default -> {}
          }
        };
    trial.runToRecording();

    RoundObservation round = trial.getObservations().getRound(2);
    assertThat(Math.round((round.faultStart().millis() - round.windowStart().millis()) / 1_000.0))
        .isEqualTo(expectedSeconds);
  }

  /** Patroni's restore waits for {@code failover.deadline} before it rebuilds a standby. */
  @Test
  void restoreOutlastsALongDeadlineOfAnotherFailoverTool() {
    FakeTrial trial =
        createTrial(
            2,
            "failover.manager=external",
            "failover.detection_timeout=3s",
            "failover.deadline=3m");
    trial.cluster.restoreFailure = new IOException("not replicating yet");
    trial.runAt(210_000, () -> trial.cluster.restoreFailure = null);

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.getObservations().roundsFailure()).isNull();
    assertThat(trial.getObservations().rounds()).hasSize(2);
  }

  /** The primary writes 100 records per second, and the replica starts 3,000 behind. */
  @ParameterizedTest
  @CsvSource({"110, 2", "90, 1", "0, 1"})
  void restoreAwaitsOnlyAReplicaWhoseLagShrinks(int applyRate, int expectedRoundCount) {
    FakeTrial trial = createTrialWithBacklog(3_000, applyRate, 300);

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.getObservations().rounds()).hasSize(expectedRoundCount);
  }

  /** The coordinator would abandon the attempt, and with it the counts of the first round. */
  @Test
  void restoreOfALongBacklogFailsBeforeTheAttemptsDeadline() {
    FakeTrial trial = createTrialWithBacklog(12_000, 110, 1_200);

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.getObservations().rounds()).hasSize(1);
  }

  /** The first timeout is about 7 minutes after 25 minutes of load, and 10 after 40. */
  @ParameterizedTest
  @CsvSource({"1500, 600", "2400, 900"})
  void lateRestoreAlsoAwaitsAReplicaWhoseLagShrinks(int faultSeconds, int restoreSeconds) {
    FakeTrial trial =
        createTrial(
            2, "fault.at=" + faultSeconds + "s", "load.duration=" + (faultSeconds + 2) + "s");
    scheduleBacklog(trial, 1_000L * (faultSeconds + 20), 12_000, 110, restoreSeconds);

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.getObservations().rounds()).hasSize(2);
  }

  @Test
  void failureOfARenewedRestoreStatesItsWholeDuration() {
    FakeTrial trial = createTrialWithBacklog(12_000, 110, 1_200);
    trial.runToRecording();

    assertThat(trial.getObservations().earlyEnd())
        .containsPattern("did not succeed within 48\\ds: not caught up");
    assertThat(trial.agent.progress.restoreExtended()).isTrue();
  }

  private static FakeTrial createTrialWithBacklog(int backlog, int applyRate, int restoreSeconds) {
    FakeTrial trial = createTrial(2);
    scheduleBacklog(trial, 30_000, backlog, applyRate, restoreSeconds);
    return trial;
  }

  private static void scheduleBacklog(
      FakeTrial trial, long startMillis, int backlog, int applyRate, int restoreSeconds) {
    trial.cluster.restoreFailure = new IOException("not caught up");
    for (int second = 0; second < restoreSeconds; second += 5) {
      long primaryOffset = backlog + 100L * second;
      long replicaOffset = (long) applyRate * second;
      trial.runAt(
          startMillis + 1_000L * second,
          () -> {
            String primary = trial.cluster.findPrimary().orElseThrow();
            long term = trial.cluster.getStatus(primary).join().term();
            trial.cluster.offset = replicaOffset;
            trial.cluster.electPrimary(primary, term);
            trial.cluster.offset = primaryOffset;
            trial.cluster.setPrimary(primary, term, "first");
            trial.cluster.offset = replicaOffset;
          });
    }
    trial.runAt(startMillis + 1_000L * restoreSeconds, () -> trial.cluster.restoreFailure = null);
  }

  @Test
  void failedRestoreKeepsTheFinishedRounds() {
    FakeTrial trial = createTrial(5);
    trial.roundsRecorded = true;
    trial.runAt(25_000, () -> trial.cluster.restoreFailure = new IOException("diverged"));

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.getObservations().rounds())
        .hasSize(2)
        .allMatch(round -> round.read().name() != null);
    assertThat(trial.getObservations().earlyEnd()).contains("restore after round 2", "diverged");
    assertThat(trial.getObservations().roundsFailure().kind())
        .isEqualTo(RoundsFailure.Kind.RESTORE);
    assertThat(trial.agent.segments.selectUnsealed().listFindings().get(1).reasons())
        .contains(Reason.RESTORE_FAILED);
    assertThat(trial.agent.segments.listFindings().get(1).reasons())
        .contains(Reason.RESTORE_FAILED);
  }

  @Test
  void failedReadIsRecordedAndPublishedAlthoughTheFinalReadSucceeds() {
    FakeTrial trial = createTrial(3);
    trial.roundsRecorded = true;
    trial.readListener =
        () -> {
          if (!trial.streamsReplayed) {
            throw new IllegalStateException("read 9 of 8 rows");
          }
        };

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.getObservations().roundsFailure().kind()).isEqualTo(RoundsFailure.Kind.READ);
    // One prefix ends with the open segment, and one with the proposed segment.
    assertThat(trial.agent.segments.selectUnsealed().listFindingsOfEachPrefix())
        .flatExtracting(RoundFindings::reasons)
        .containsExactly(Reason.ROUND_READ_FAILED, Reason.ROUND_READ_FAILED);
    // FakeRows has no acks for a round that only the final read covers.
    assertThat(trial.agent.segments.listFindings())
        .flatExtracting(RoundFindings::reasons)
        .containsExactly(Reason.NO_FAILOVER, Reason.INSUFFICIENT_ACKS, Reason.ROUND_READ_FAILED);
  }

  @Test
  void failoverBetweenRoundsEndsThem() {
    FakeTrial trial = createTrial(2, "load.duration=130s");
    trial.electAt(40_000, "database-3", 9);
    trial.runToRecording();

    assertThat(trial.getObservations().rounds()).hasSize(1);
    assertThat(trial.getObservations().earlyEnd()).contains("before round 2", "promoted");
    assertThat(trial.readNodes).containsExactly("database-2", "database-3");
  }

  @Test
  void workerThatMissesTheCheckpointLeavesTheRoundToTheFinalRead() {
    FakeTrial trial = createTrial(3);
    trial.runAt(15_000, () -> trial.worker.stopped = true);
    trial.runToRecording();

    assertThat(trial.getRead().name()).isNull();
    assertThat(trial.readRequests).isEmpty();
    assertThat(trial.cluster.getStatus("database-1"))
        .as("the deposed node")
        .isCompletedExceptionally();
    assertThat(trial.getObservations().earlyEnd()).contains("read of round 1");
    assertThat(trial.getObservations().roundsFailure().kind())
        .isEqualTo(RoundsFailure.Kind.CHECKPOINT);
  }

  @Test
  void agentsKeepTheLossOfFinishedRoundsAfterAMajorityLoss() {
    FakeTrial trial = createTrial(5);
    trial.rows.absent.add(1, 98, 103);
    trial.runAt(21_000, trial::startController);
    trial.runAt(40_000, () -> trial.ledger.awaitMajorityLoss().complete("two nodes are dead"));

    assertThat(trial.runToAbort().beforeFault()).isFalse();
    assertThat(trial.agent.segments.listFindings())
        .extracting(RoundFindings::lostWrites)
        .containsExactly(
            List.of(new IdentityRange(1, 98, 100)), List.of(new IdentityRange(1, 101, 103)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostMachineConfirmsTheMajorityOnlyIfTheLedgerHadNoGap(boolean hasGap) {
    FakeTrial trial = createTrial(5);
    trial.runAt(
        40_000,
        () -> {
          trial.agent.reachable = false;
          if (hasGap) {
            trial.ledger.recordPastGap();
          }
        });

    Invalidity abort = trial.runToAbort();

    assertThat(abort.cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(abort.majorityConfirmed()).isEqualTo(!hasGap);
  }

  @Test
  void olderRowsThatAPrimaryLacksCauseOneCompleteReadAndALossInItsRound() {
    FakeTrial trial = createTrial(5);
    trial.roundsRecorded = true;
    trial.readListener =
        () -> {
          if (trial.readRequests.size() == 3) {
            trial.rows.absent.add(1, 11, 30);
          }
        };
    trial.runToRecording();
    assertThat(trial.readRequests)
        .extracting(request -> request.cursor().isEmpty())
        .containsExactly(true, false, false, true, false);
    assertThat(trial.getObservations().rounds())
        .extracting(round -> round.read().olderRowCount())
        .containsExactly(null, 100L, 180L, 280L, null);
    assertThat(trial.agent.segments.selectUnsealed().listFindings())
        .extracting(round -> round.lossBounds().lower())
        .containsExactly(0L, 0L, 20L, 0L);
    assertThat(trial.agent.segments.listFindings())
        .extracting(round -> round.lossBounds().lower())
        .containsExactly(0L, 0L, 20L, 0L, 0L);
    assertThat(trial.agent.segments.listFindingsOfEachPrefix())
        .allMatch(version -> version.lossBounds().lower() == (version.number() == 3 ? 20 : 0));
    assertThat(trial.storedRows).extracting(rows -> rows.state().rowCount()).containsOnly(100L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void damageThatARestoreReportsIsPublishedAndRecordedOnce(boolean restoreFails) {
    FakeTrial trial = createTrial(3);
    trial.roundsRecorded = true;
    RestoreObservation damage =
        new RestoreObservation(1, "database-1", RestoreObservation.Kind.MISSING_ROWS, 4, "");
    trial.agent.restoreListener =
        () -> {
          trial.agent.restoreObservations.add(damage);
          if (restoreFails) {
            throw new IllegalStateException("the rewind failed");
          }
        };
    trial.runAt(21_000, trial::startController);
    trial.runToRecording();
    assertThat(trial.getObservations().rounds())
        .hasSize(restoreFails ? 1 : 3)
        .flatExtracting(RoundObservation::restore)
        .containsExactly(damage);
    assertThat(trial.agent.segments.selectUnsealed().listFindings().get(0).reasons())
        .contains(Reason.ANOMALY);
    assertThat(trial.agent.segments.listFindings().get(0).reasons()).contains(Reason.ANOMALY);
  }

  @Test
  void successorAtAnyTimeFinishesEveryRoundOnce() {
    for (long takeoverMillis = 9_005; takeoverMillis < 45_000; takeoverMillis += 400) {
      FakeTrial trial = createTrial(3);
      trial.cluster.restoreFailure = new IOException("catching up");
      trial.runAt(21_000, () -> trial.cluster.restoreFailure = null);
      trial.runAt(takeoverMillis, trial::startController);
      trial.runToRecording();

      assertThat(trial.getObservations().rounds())
          .as("takeover at %d ms", takeoverMillis)
          .extracting(round -> round.read().node())
          .containsExactly("database-2", "database-3", "database-1");
      assertThat(trial.stagedReads).hasSize(2);
      assertThat(trial.getObservations().roles()).extracting(RoleObservation::millis).isSorted();
    }
  }

  @Test
  void decisionsGrowLinearlyWithTheRounds() {
    FakeTrial shortTrial = createTrial(12);
    FakeTrial longTrial = createTrial(120);
    shortTrial.runToRecording();
    longTrial.runToRecording();

    assertThat(longTrial.getObservations().rounds()).hasSize(120);
    assertThat(countDecisionBytes(longTrial)).isLessThan(11 * countDecisionBytes(shortTrial));
    // RoundSchedule leaves half of its estimate for three nodes and one step to the workers.
    assertThat(countDecisionBytes(longTrial)).isLessThan(120 * (3 * 1_500 + 1_200) / 2);
  }

  @Test
  void readsAPrimaryThatALaterStepDeposes() {
    FakeTrial trial =
        createTrial(
            1,
            "fault.steps=[{name: fault, action: signal, signal: kill, target: primary}, {action: wait, duration: 8s}, {action: switchover}]");
    trial.electAt(18_500, "database-1", 3);

    RoundObservation round = trial.runRound();

    assertThat(round.intermediateReads())
        .extracting(ReadObservation::node)
        .containsExactly("database-2");
    assertThat(round.read().node()).isEqualTo("database-1");
  }

  private static FakeTrial createTrial(int roundCount, String... overrides) {
    return FakeTrial.ofRounds(roundCount, overrides).electAfterEachKill();
  }

  private static long countDecisionBytes(FakeTrial trial) {
    return trial.ledger.getDecisions().values().stream().mapToLong(value -> value.length).sum();
  }
}
