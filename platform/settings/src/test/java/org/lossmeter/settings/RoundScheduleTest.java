package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundScheduleTest {
  @ParameterizedTest
  @CsvSource({
    "load.writes=180000000, split-brain, 50, 50",
    "load.writes=180000000, pause, 50, 50",
    "load.writes=180000000, kill-9, 55, 58",
    "load.writes=180000000, double-failure, 70, 75",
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "fault.type=split-brain;fault.duration=1h | 3600",
        "fault.steps=[{action: link-stall, target: primary, duration: 1h}] | 3600",
        "fault.type=split-brain;fault.duration=1h;load.duration=1h | 6480",
        "failover.detection_timeout=5m;failover.deadline=20m | 750",
        "fault.type=split-brain;fault.duration=10m;fault.count=2;load.duration=1h;fault.at=59m | 4740"
      })
  void writeCountCoversTheRoundsThatOutlastTheLoad(String overrides, long minSeconds) {
    RoundSchedule schedule =
        new RoundSchedule(loadOverrides(("load.rate=60000;" + overrides).split(";")));

    assertThat(schedule.estimateWriteCount() / 60_000).isBetween(minSeconds, minSeconds + 40);
  }

  @Test
  void slowReadsDoNotProlongASingleRound() {
    RoundSchedule schedule =
        new RoundSchedule(loadOverrides("fault.type=split-brain", "fault.duration=1h"));

    assertThat(schedule.coverRounds(Duration.ZERO, 2))
        .isEqualTo(schedule.coverRounds(Duration.ZERO));
  }

  /** The load has run for 50 s at 1,000 writes/s. */
  @ParameterizedTest
  @CsvSource({
    "load.writes=100000, 38000, 12000, 12",
    "load.writes=100000, 41000, 12000, 9",
    "load.writes=100000, 55000, 2000, 0",
    "load.writes=100000, 0, 0, 0",
    "load.writes=20000, 1000, 49000, 20",
    "load.duration=100s, 38000, 12000, 0"
  })
  void roundIsPostponedByTheWritesThatTheLoadWillMakeUpFor(
      String length, long sentCount, long skippedCount, long expectedSeconds) {
    RoundSchedule schedule =
        new RoundSchedule(loadOverrides(length, "load.rate=1000", "fault.count=10"));

    assertThat(schedule.computeOffset(7, Duration.ofSeconds(50), sentCount, skippedCount))
        .isEqualTo(schedule.computeOffset(7).plusSeconds(expectedSeconds));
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
