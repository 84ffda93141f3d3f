package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;

/**
 * The worker has 10 connections, one slot per millisecond, and a limit of 50 writes per
 * millisecond.
 */
class SaturationTest {
  private SimulatedWorker simulated;

  @BeforeEach
  void startWorker(@TempDir Path directory) throws IOException {
    simulated =
        new SimulatedWorker(
            SimulatedWorker.createConfiguration(directory, 1, "load.max_rate=50000"));
    simulated.startLoad();
  }

  @Test
  void extraWritesLastFromTheWindowUntilTheirEndAndKeepToTheLimit() {
    simulated.worker.markBefore("fault");
    assertThat(countWrites(100)).isCloseTo(100, within(1));

    startWindow();
    simulated.runTicks(100);
    assertThat(countWrites(100)).isBetween(4_900, 5_001);

    simulated.worker.endSaturation();
    assertThat(countWrites(100)).isCloseTo(100, within(1));
  }

  /** Each connection commits one write per millisecond. */
  @Test
  void slowPrimaryStaysBusyBehindABoundedQueue() {
    simulated.databaseReplies = false;
    startWindow();
    for (int tick = 0; tick < 2_000; tick++) {
      simulated.runTicks(1);
      simulated.database.connections.forEach(
          connection -> connection.sendReply(Outcome.ACKNOWLEDGED));
      assertThat(simulated.getStatus().inFlight()).isLessThan(1_200);
    }

    assertThat(simulated.getStatus().acknowledged()).isBetween(19_900L, 20_000L);
  }

  @Test
  void extraWritesHideNoDroppedSlot() {
    startWindow();
    simulated.runTicks(500);
    simulated.advanceClock(1_000);
    simulated.runTicks(500);

    SlotCounters slots = simulated.getStatus().slots();
    assertThat(slots.scheduled()).isCloseTo(2_000, within(1L));
    assertThat(slots.sent()).isCloseTo(1_250, within(2L));
    assertThat(simulated.getStatus().offeredSlots()).isEqualTo(slots.sent());
  }

  /** The primary keeps up with the limit for 3 s, and then with 60% of the schedule for 2 s. */
  @Test
  void extraAcksAreNotAveragedWithALaterShortfall() {
    startWindow();
    simulated.runTicks(3_000);
    simulated.databaseReplies = false;
    for (int index = 0; index < 2_000 * 6 / 10; index++) {
      simulated.runTicks(index % 3 == 0 ? 1 : 2);
      simulated.database.connections.get(index % 10).sendReply(Outcome.ACKNOWLEDGED);
    }

    long missingCount =
        simulated.worker.listSamples(60_000, true).join().loadSamples().stream()
            .mapToLong(sample -> Math.max(0, sample.scheduled() - sample.countAcks()))
            .sum();
    assertThat(missingCount).isBetween(700L, 810L);
  }

  @Test
  void stopRecordsTheOutcomeOfEveryExtraWrite() throws IOException {
    startWindow();
    simulated.runTicks(200);

    simulated.worker.stopLoad();
    simulated.runTicks(200);

    assertThat(simulated.countUncoveredWrites(false)).isZero();
    assertThat(
            simulated
                .replayStreams(simulated.ledger.committedCount, false)
                .buildOutcomes()
                .getIdentities(Outcome.ACKNOWLEDGED)
                .getCardinality())
        .isEqualTo(simulated.database.writes.size())
        .isGreaterThan(5_000);
  }

  private void startWindow() {
    simulated.worker.markBefore(Marker.qualifyStep(2, Marker.WINDOW_STEP));
  }

  private int countWrites(int tickCount) {
    int earlierCount = simulated.database.writes.size();
    simulated.runTicks(tickCount);
    return simulated.database.writes.size() - earlierCount;
  }
}
