package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.KnownIssue;

class RoundScheduleTest {
  @ParameterizedTest
  @CsvSource({
    "load.writes=180000000, split-brain, 50, 50",
    "load.writes=180000000, pause, 50, 50",
    "load.writes=180000000, kill-9, 55, 58",
    "load.writes=180000000, double-failure, 62, 75",
    "load.duration=50m, double-failure, 50, 50"
  })
  void outagesProlongOnlyALoadOfAFixedWriteCount(
      String length, String preset, long minMinutes, long maxMinutes) {
    RoundSchedule schedule =
        new RoundSchedule(
            loadOverrides(length, "load.rate=60000", "fault.type=" + preset, "fault.count=120"));

    assertThat(schedule.estimateLoadDuration().toMinutes()).isBetween(minMinutes, maxMinutes);
    assertThat(schedule.estimateWriteCount()).isEqualTo(180_000_000);
  }

  /** The steady time is 1 to 5 s, and a round is delayed by up to a tenth of the interval. */
  @ParameterizedTest
  @CsvSource({"load.duration=3333s, 25, 28", "load.duration=100s, 6, 7", "fault.at=2s, 2, 2"})
  void firstRoundFollowsAWarmUpUnlessItsTimeIsSet(
      String setting, long minSeconds, long maxSeconds) {
    RoundSchedule schedule =
        new RoundSchedule(loadOverrides("load.duration=60s", setting, "fault.count=120"));

    assertThat(schedule.computeOffset(1).toSeconds()).isBetween(minSeconds, maxSeconds);
  }

  /** Rounds of eight steps took 6.1 KB each with 2 workers, and 31 bytes per further one. */
  @ParameterizedTest
  @CsvSource({"2, 6100, 520", "30, 7000, 520", "1000, 37000, 143"})
  void acceptedRoundsFitIntoTheLedger(
      int workerCount, long measuredRoundBytes, long expectedCount) {
    RoundSchedule schedule = createScheduleOfEightSteps(workerCount);

    assertThat(schedule.estimateMaxCount() * measuredRoundBytes).isLessThanOrEqualTo(7L << 20);
    assertThat(schedule.estimateMaxCount()).isEqualTo(expectedCount);
  }

  @Test
  void thousandWorkersFitIntoATrialOf120Rounds() {
    long maxCount = createScheduleOfEightSteps(1_000).estimateMaxCount();

    assertThat(maxCount).isGreaterThanOrEqualTo(120);
  }

  @Test
  void writeCountCoversASingleRoundThatOutlastsTheLoad() {
    RoundSchedule schedule =
        new RoundSchedule(
            loadOverrides("load.rate=60000", "fault.type=split-brain", "fault.duration=1h"));

    KnownIssue.expectFailure(
        "single-round-disk-estimate",
        "to be greater than",
        () -> assertThat(schedule.estimateWriteCount()).isGreaterThan(60_000L * 3_600));
  }

  private static RoundSchedule createScheduleOfEightSteps(int workerCount) {
    List<String> steps =
        new ArrayList<>(Collections.nCopies(7, "{action: link-stall, target: primary}"));
    steps.add("{name: fault, action: power-cut, target: primary}");
    return new RoundSchedule(
        loadOverrides(
            "load.clients=1000",
            "load.workers=" + workerCount,
            "fault.steps=" + steps,
            "fault.count=20"));
  }

  @Test
  void refusesMoreClientsTimesRoundsThanTheAnalysisHolds() {
    SettingsFixtures.assertRefused(
        () -> SettingsFixtures.loadOverrides("fault.count=201", "load.clients=10000"),
        "at most 200 with load.clients");
  }
}
