package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoundObservation;

/** The first round's read begins at about 18 s, and its restore ends at 80 s. */
class RateReductionTest {
  private static final long RESTORE_END_MILLIS = 80_000;

  @ParameterizedTest
  @CsvSource({
    "valkey, 10000, 12s, 1000",
    "valkey, 500, 12s, 100",
    "valkey, 100, 12s, 100",
    "valkey, 10000, 200s, 10000",
    "builtin, 10000, 12s, 10000"
  })
  void reducesTheRateOnlyWhileTheRestoreOfARealServerOverruns(
      String type, long rate, String duration, double expectedRate) {
    FakeTrial trial = createTrial(type, "load.rate=" + rate, "load.duration=" + duration);
    long[] sentCounts = new long[2];
    trial.runAt(40_000, () -> sentCounts[0] = trial.worker.getStatus().join().sent());
    trial.runAt(75_000, () -> sentCounts[1] = trial.worker.getStatus().join().sent());
    trial.runToRecording();

    assertThat((sentCounts[1] - sentCounts[0]) / 35.0)
        .isCloseTo(expectedRate, within(rate / 100.0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullRateRunsForTenSecondsBeforeTheNextFault(boolean takeover) {
    FakeTrial trial = createTrial("valkey", "load.rate=10000");
    if (takeover) {
      trial.runAt(RESTORE_END_MILLIS - 2_000, trial::killController);
      trial.runAt(RESTORE_END_MILLIS - 1_000, trial::startController);
    }
    trial.runToRecording();

    RoundObservation round = trial.getObservations().getRound(2);
    LoadObservation start = round.windowStart();
    LoadObservation end = round.faultStart();
    assertThat(start.millis()).isGreaterThanOrEqualTo(RESTORE_END_MILLIS + 4_900);
    assertThat(end.millis() - start.millis()).isBetween(4_900L, 5_500L);
    assertThat(1000.0 * (end.sent() - start.sent()) / (end.millis() - start.millis()))
        .isCloseTo(10_000, within(100.0));
    assertThat(end.countDropped()).isLessThan(1_000);
  }

  private static FakeTrial createTrial(String type, String... overrides) {
    String[] settings = ArrayUtils.add(overrides, "database.type=" + type);
    FakeTrial trial = FakeTrial.ofRounds(2, settings).electAfterEachKill();
    trial.cluster.restoreFailure = new IOException("catching up");
    trial.runAt(RESTORE_END_MILLIS, () -> trial.cluster.restoreFailure = null);
    return trial;
  }
}
