package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.LoadEvidence;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnplannedFault;

class LoadObservationTest {
  @Test
  void countersAreTakenAtTheWindowTheFaultAndThePromotion() {
    FakeTrial trial = new FakeTrial();
    trial.electAt(13_000, "database-2", 2);

    RoundObservation round = trial.runRound();

    assertThat(trial.worker.markerMillis)
        .isEqualTo(Map.of(Marker.WINDOW_STEP, 5_000L, "fault", 10_000L));
    assertThat(round.windowStart().scheduled()).isBetween(4_990L, 5_000L);
    assertThat(round.faultStart().scheduled()).isEqualTo(10_000);
    assertThat(round.promotion().millis()).isBetween(13_000L, 13_200L);
    assertThat(round.end().countAcknowledgedBy("database-2"))
        .as("the load runs until the cluster has settled")
        .isGreaterThanOrEqualTo(5_000);
  }

  @Test
  void samplesOfASaturatingLoadCoverTheWholeWindow() {
    FakeTrial trial = new FakeTrial("load.max_rate=4000");
    trial.electAt(13_000, "database-2", 2);
    // A stop ends a sample, so that no later one reaches back to the window's start.
    stopWorker(trial, 6_000, 6_400);

    RoundObservation round = trial.runRound();

    assertThat(round.samples().loadSamples().get(0).startMillis())
        .isLessThanOrEqualTo(round.windowStart().millis());
  }

  @Test
  void windowEndsAtTheFirstInjectionAfterLeadingWaits() {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{action: wait, duration: 20s}, {name: fault, action: signal, signal: kill, target: primary}]");

    trial.runToRecording();

    assertThat(trial.worker.markerMillis)
        .containsEntry(Marker.WINDOW_STEP, 25_000L)
        .containsEntry("fault", 30_000L);
  }

  @Test
  void windowIsMarkedAgainAfterAStopOfTheController() {
    FakeTrial trial = new FakeTrial();
    trial.runAt(6_000, () -> trial.stopController(60_000));

    trial.runToRecording();

    assertThat(trial.worker.markerMillis)
        .containsEntry(Marker.WINDOW_STEP, 60_000L)
        .containsEntry("fault", 65_000L);
  }

  @Test
  void windowIsUnobservedIfTheControllerStopsBetweenTheMarkerAndTheInjection() {
    FakeTrial trial = new FakeTrial();
    stopWorker(trial, 9_990, 10_010);
    trial.runAt(10_010, () -> trial.stopController(60_000));

    assertThat(trial.runRound().windowStart()).isNull();
    assertThat(trial.agent.appliedMillis).containsEntry("fault", 60_000L);
  }

  @Test
  void silentWorkerGetsNoSecondMarkerAndLeavesTheWindowUnobserved() {
    FakeTrial trial = new FakeTrial();
    stopWorker(trial, 4_000, 12_000);

    RoundObservation round = trial.runRound();

    assertThat(round.windowStart()).isNull();
    assertThat(round.faultStart().countDropped()).isGreaterThanOrEqualTo(6_000);
    assertThat(trial.worker.closedMarkers).isEmpty();
  }

  @Test
  void shortfallLongBeforeTheFaultIsRecorded() {
    FakeTrial trial = new FakeTrial("load.duration=30s", "fault.at=30s");
    stopWorker(trial, 2_000, 7_000);

    trial.runToRecording();

    assertThat(trial.getObservations().hasFaultBegun()).isTrue();
    assertThat(trial.getObservations().totalLoad().countDropped()).isBetween(5_000L, 5_010L);
  }

  @Test
  void sustainedShortfallEndsTheTrialBeforeItsFault() {
    FakeTrial trial = new FakeTrial("load.duration=30m", "fault.at=20m");
    stopWorker(trial, 2_000, 25_000);

    LoadEvidence load = runDegradedTrial(trial).load();

    assertThat(load.windowOfferedSlots()).isLessThan(load.windowScheduledSlots() / 2);
  }

  @Test
  void windowLastsFiveSecondsAfterALateMarker() {
    FakeTrial trial = new FakeTrial();
    trial.worker.markerDelayMillis = 1_500;
    trial.runAt(7_000, () -> trial.worker.markerDelayMillis = 0);

    trial.runToRecording();

    assertThat(trial.worker.markerMillis)
        .containsEntry(Marker.WINDOW_STEP, 6_500L)
        .containsEntry("fault", 11_500L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5s", "20m"})
  void campaignWithholdsTheFaultFromAnOverloadedPrimary(String faultOffset) {
    FakeTrial trial =
        new FakeTrial(Map.of("profile", "safe"), "load.duration=30m", "fault.at=" + faultOffset);
    trial.worker.capacity = 500;

    runDegradedTrial(trial);
  }

  @Test
  void campaignRepeatsAWindowWhoseLoadFellShort() {
    FakeTrial trial = new FakeTrial(Map.of("profile", "safe"));
    stopWorker(trial, 7_000, 8_000);

    trial.runToRecording();

    assertThat(trial.agent.appliedMillis).containsEntry("fault", 15_000L);
  }

  @Test
  void campaignRepeatsARenewedWindowWhoseLoadFellShort() {
    FakeTrial trial = new FakeTrial(Map.of("profile", "safe"));
    trial.runAt(6_000, () -> trial.stopController(60_000));
    stopWorker(trial, 62_000, 63_000);

    trial.runToRecording();

    assertThat(trial.agent.appliedMillis).containsEntry("fault", 70_000L);
  }

  @Test
  void singleTrialInjectsItsFaultOnAnOverloadedPrimary() {
    FakeTrial trial = new FakeTrial("load.duration=1m", "fault.at=1m");
    trial.worker.capacity = 500;

    trial.runToRecording();

    assertThat(trial.agent.appliedMillis).containsEntry("fault", 60_000L);
  }

  @Test
  void plannedShortfallDoesNotEndTheTrial() {
    FakeTrial trial =
        new FakeTrial(
            "load.duration=1m",
            "fault.at=1m",
            "harness_faults=[{at: 2s, steps: [{action: signal, signal: stop, target: clients, duration: 23s}]}]");
    stopWorker(trial, 2_000, 25_000);

    trial.runToRecording();

    assertThat(trial.agent.appliedMillis).containsEntry("fault", 60_000L);
  }

  @Test
  void unplannedElectionEndsTheTrialBeforeItsFaults() {
    FakeTrial trial =
        new FakeTrial(
            "load.duration=30m",
            "fault.at=20m",
            "harness_faults=[{at: 10m, steps: [{action: signal, signal: kill, target: worker-1}]}]");
    trial.electAt(3_000, "database-3", 2);

    assertThat(runDegradedTrial(trial).faultEvidence().unplannedDatabaseFaults())
        .containsExactly("database-3 was promoted before the fault");
    assertThat(trial.readNodes).containsExactly("database-3");
  }

  @Test
  void replicationFailureEndsTheTrialBeforeItsFault() {
    FakeTrial trial = new FakeTrial("load.duration=30m", "fault.at=20m");
    trial.runAt(3_000, () -> trial.cluster.replicationFailure = new IOException("no replica"));

    runDegradedTrial(trial);

    assertThat(trial.getObservations().unplannedFaults())
        .extracting(UnplannedFault::kind)
        .containsExactly(UnplannedFault.Kind.REPLICATION_DOWN);
  }

  @Test
  void autoRateIsRecordedAndTheTrialCountsFromTheEndOfTheSearch() {
    FakeTrial trial = new FakeTrial("load.rate=auto");
    trial.worker.capacity = 4_000;

    TrialRecord record = trial.runToRecording();

    long rate = record.settings().at("/load/rate").asLong();
    LoadObservation faultStart = trial.getObservations().rounds().get(0).faultStart();
    assertThat(rate).isBetween(1_000L, 4_000L);
    assertThat(trial.getObservations().rateMeasured()).isTrue();
    assertThat(faultStart.scheduled()).isBetween(rate * 99 / 10, rate * 101 / 10);
    assertThat(faultStart.skipped()).isZero();
  }

  @Test
  void segmentsHaveTheMeasuredRate() {
    FakeTrial trial = new FakeTrial("load.rate=auto", "fault.count=2");
    trial.worker.capacity = 4_000;

    TrialRecord record = trial.runToRecording();

    assertThat(trial.agent.segments.listSegments())
        .isNotEmpty()
        .allMatch(segment -> segment.recording().trial().settings().equals(record.settings()));
  }

  private static TrialRecord runDegradedTrial(FakeTrial trial) {
    TrialRecord record = trial.runToRecording();
    assertThat(record.invalidity()).isNull();
    assertThat(trial.simulator.getNowMillis()).isLessThan(60_000);
    assertThat(trial.agent.appliedMillis).isEmpty();
    assertThat(trial.agent.faultBegan || trial.getObservations().hasFaultBegun()).isFalse();
    return record;
  }

  private static void stopWorker(FakeTrial trial, long startMillis, long endMillis) {
    trial.runAt(startMillis, () -> trial.worker.stopped = true);
    trial.runAt(endMillis, () -> trial.worker.stopped = false);
  }
}
