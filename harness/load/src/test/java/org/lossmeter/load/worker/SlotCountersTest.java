package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.recording.history.LoadSample;

/** The worker has one slot per millisecond, unless a test changes the rate. */
class SlotCountersTest {
  @TempDir Path directory;
  private SimulatedWorker simulated;

  @BeforeEach
  void startWorker() throws IOException {
    simulated = new SimulatedWorker(SimulatedWorker.createConfiguration(directory, 1));
    simulated.startLoad();
  }

  @Test
  void markerAfterAPauseCountsItsSlotsBeforeTheNextTick() {
    simulated.advanceClock(5_000);

    SlotCounters slots = simulated.worker.markBefore("fault").join().slots();

    assertThat(slots.scheduled()).isCloseTo(5_000, within(1L));
    assertThat(slots.droppedLate()).isCloseTo(4_750, within(1L));
  }

  @Test
  void separatesBackpressureFromMissingConnectionsAndTheLedger() {
    simulated.database.connections.forEach(connection -> connection.writable = false);
    simulated.runTicks(100);
    simulated.database.primary = "none";
    simulated.database.close();
    simulated.runTicks(200);
    simulated.ledger.maxBacklogBytes = 0;
    simulated.runTicks(300);

    SlotCounters slots = simulated.getStatus().slots();
    assertThat(slots.skippedBackpressure()).isCloseTo(100, within(1L));
    assertThat(slots.skippedDisconnected()).isCloseTo(200, within(1L));
    assertThat(slots.droppedUnreserved()).isCloseTo(300, within(1L));
    assertThat(slots.stalled()).isZero();
  }

  @Test
  void throttledSlotsAreDroppedByTheHarness() {
    simulated.database.connections.forEach(connection -> connection.throttled = true);
    simulated.runTicks(100);

    SlotCounters slots = simulated.getStatus().slots();
    assertThat(slots.skippedBackpressure()).isZero();
    assertThat(slots.droppedLate()).isCloseTo(100, within(1L));
  }

  @Test
  void startOfTheLoadEndsTheSetupOfTheClient() {
    assertThat(simulated.database.setupEnded).isTrue();
  }

  @Test
  void slotsAreDroppedWhileTheHarnessRefusesThePrimary() {
    simulated.database.refusing = true;
    simulated.database.close();
    simulated.runTicks(1_000);
    assertThat(simulated.getStatus().slots().droppedLate()).isGreaterThan(900);

    simulated.database.primary = "none";
    simulated.runTicks(1_000);

    assertThat(simulated.getStatus().slots().skippedDisconnected()).isGreaterThan(900);
  }

  @Test
  void deliberateStallAndItsReconnectExplainEveryMissingAck() {
    simulated.database.connections.get(0).stalled = true;

    for (int sample = 0; sample < 600; sample++) {
      simulated.runTicks(10);
      SlotCounters slots = simulated.getStatus().slots();
      assertThat(slots.acknowledged()).isEqualTo(slots.scheduled() - slots.stalled());
      assertThat(simulated.getStatus().inFlight()).isZero();
    }
    assertThat(simulated.getStatus().slots().skippedDisconnected()).isPositive();
  }

  @Test
  void reportsOnlyARecentStallOfEveryConnection() {
    simulated.database.connections.stream()
        .skip(1)
        .forEach(connection -> connection.stalled = true);
    simulated.runTicks(100);
    assertThat(areRepliesStalled()).isFalse();

    simulated.database.connections.forEach(connection -> connection.stalled = true);
    simulated.runTicks(100);
    simulated.database.connections.forEach(connection -> connection.stalled = false);
    simulated.runTicks(100);
    assertThat(areRepliesStalled()).isTrue();

    simulated.runTicks(200);
    assertThat(areRepliesStalled()).isFalse();
  }

  private List<LoadSample> listSamples() {
    return simulated.worker.listSamples(60_000, true).join().loadSamples();
  }

  private boolean areRepliesStalled() {
    List<LoadSample> samples = listSamples();
    return samples.get(samples.size() - 1).repliesStalled();
  }

  @Test
  void nearlyIdleConnectionDoesNotHideAStall() throws IOException {
    simulated =
        new SimulatedWorker(
            SimulatedWorker.createConfiguration(directory, 1, "load.client_skew=10"));
    simulated.startLoad();
    simulated.runTicks(100);
    simulated.database.connections.get(0).stalled = true;
    simulated.runTicks(100);

    assertThat(areRepliesStalled()).isTrue();
  }

  @Test
  void reportsAStallBetweenTwoStatuses() {
    simulated.database.connections.forEach(connection -> connection.stalled = true);
    simulated.runTicks(100);
    simulated.database.connections.forEach(connection -> connection.stalled = false);
    simulated.runTicks(1_000);

    assertThat(listSamples()).anyMatch(LoadSample::repliesStalled);
    assertThat(areRepliesStalled()).isFalse();
  }

  @Test
  void deliberateStallDoesNotExplainAReconnectThatKeepsFailing() {
    simulated.database.connections.forEach(connection -> connection.stalled = true);
    simulated.database.primary = "none";
    simulated.runTicks(20_000);

    assertThat(simulated.getStatus().slots().stalled()).isBetween(6_000L, 6_200L);
  }

  @Test
  void lateRateChangeDropsNoSlotAndAnOlderScheduleIsIgnored() {
    simulated.runTicks(1_000);
    simulated.worker.setRateSchedule(RateSchedule.UNCHANGED.withChange(200, 500));
    simulated.worker.setRateSchedule(RateSchedule.UNCHANGED);
    simulated.runTicks(1_000);

    SlotCounters slots = simulated.getStatus().slots();
    assertThat(slots.sent()).isEqualTo(slots.scheduled()).isCloseTo(1_500, within(2L));
    assertThat(simulated.getStatus().writeLatency().count()).isCloseTo(500, within(2L));
  }

  @Test
  void restartedWorkerJoinsAtTheChangedRate() throws IOException {
    SimulatedWorker restarted =
        new SimulatedWorker(SimulatedWorker.createConfiguration(directory, 2));
    restarted.runTicks(20);
    restarted.worker.setRateSchedule(
        RateSchedule.UNCHANGED.withChange(0, 100).withChange(10_000, 200));
    restarted.worker.startLoad(20_000);
    restarted.runTicks(1_000);

    assertThat(restarted.getStatus().slots().sent()).isCloseTo(200, within(1L));
    assertThat(restarted.getStatus().scheduledSlots()).isCloseTo(3_200, within(1L));
  }
}
