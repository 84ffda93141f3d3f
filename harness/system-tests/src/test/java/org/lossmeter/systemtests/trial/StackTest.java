package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.reader.FaultReader;

/** Trials under the failover tools whose processes find their peers themselves. */
class StackTest {
  private static final String PATRONI = "database.type=postgresql failover.manager=patroni ";
  private static final String SENTINELS =
      "database.type=redis replication.mode=semi-sync failover.manager=sentinel-quorum ";

  @Tag("extended")
  @Tag("postgresql")
  @ParameterizedTest
  @ValueSource(
      strings = {
        PATRONI
            + "failover.detection_timeout=6s load.rate=200 fault.type=split-brain fault.duration=1s",
        SENTINELS + "fault.type=switchover",
        SENTINELS + "load.rate=200 fault.type=apply-lag"
      })
  void lostWritesAreCreditedToTheFormerPrimary(String settings, @TempDir Path directory)
      throws IOException {
    String[] overrides = (settings + " replication.mode=async database.tls=true").split(" ");
    AdapterContractTest.assumeRunnable(List.of(overrides));
    try (RunningTrial trial = new RunningTrial(directory, overrides)) {
      long lostCount = trial.awaitResult(3).at("/counts/lost").asLong();

      assertThat(trial.readJson("result.json").at("/loss_bounds/upper").asLong())
          .isEqualTo(lostCount);
      assertThat(trial.process.readStdout())
          .contains(
              String.format(
                  Locale.ROOT, "database-1 acknowledged %,d of the lost writes", lostCount))
          .doesNotContain("fault_missed", "no_failover", "not_settled");
    }
  }

  @ParameterizedTest
  @CsvSource({
    PATRONI + "fault.count=1",
    PATRONI + "fault.count=20",
    SENTINELS + "fault.count=1",
    SENTINELS + "fault.count=20"
  })
  void everyPresetIsAccepted(String settings) {
    assertThat(Stream.concat(FaultReader.PRESETS.stream(), FaultReader.EXTENDED_PRESETS.stream()))
        .allSatisfy(preset -> validateSettings(settings + " fault.type=" + preset));
  }

  @ParameterizedTest
  @CsvSource({
    PATRONI + "seed=1, true",
    SENTINELS + "seed=1, true",
    "database.type=redis failover.manager=sentinel, false"
  })
  void variedRoundsDelayAndStallReplicationIfTheLinksCarryIt(String settings, boolean expected) {
    List<String> overrides = List.of((settings + " fault.type=kill-9 fault.count=20").split(" "));

    assertThat(
            SettingsLoader.load(null, overrides, 2).fault().steps().stream()
                .map(FaultStep::action)
                .toList()
                .containsAll(List.of(Action.LINK_DELAY, Action.LINK_LIMIT, Action.LINK_STALL)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    PATRONI + "conditions.network=proxy, needs conditions.network: namespace",
    SENTINELS + "conditions.network=proxy, needs conditions.network: namespace",
    PATRONI + "failover.detection_timeout=20500ms, whole seconds",
    PATRONI + "replication.fallback_timeout=10s, at least its ttl"
  })
  void refusesWhatTheToolCannotApply(String settings, String expectedMessage) {
    assertThatThrownBy(() -> validateSettings(settings))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    PATRONI + "fault.type=flapping-link fault.count=20, false",
    PATRONI + "fault.type=flapping-link fault.count=1, true",
    PATRONI + "fault.type=kill-9 fault.count=20, true",
    SENTINELS + "fault.type=flapping-link fault.count=20, true"
  })
  void patroniNeedNotPromoteIfARoundMayLeaveNoCandidate(String settings, boolean expected) {
    assertThat(
            SettingsLoader.load(null, List.of(settings.split(" ")), 2).fault().requiresFailover())
        .isEqualTo(expected);
  }

  /** Patroni's leader refuses a switchover to a member whose REST API it cannot reach. */
  @ParameterizedTest
  @CsvSource({PATRONI + "seed=1, false", SENTINELS + "seed=1, true"})
  void switchoverFollowsAStallOnlyIfTheToolAcceptsIt(String settings, boolean expected) {
    List<String> overrides =
        List.of((settings + " fault.type=switchover fault.count=20").split(" "));

    assertThat(
            SettingsLoader.load(null, overrides, 2).fault().steps().stream()
                .anyMatch(step -> step.action() == Action.LINK_STALL))
        .isEqualTo(expected);
  }

  /** A standby retries its connection every 5 s, and a leader may first have demoted itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void patronisStandbysCanReconnectBetweenFlaps(boolean varied) {
    String settings =
        "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s fault.type=flapping-link fault.count=12 seed=1 fault.varied="
            + varied;
    TrialSettings trial = SettingsLoader.load(null, List.of(settings.split(" ")), 2);

    for (int round = 1; round <= 12; round++) {
      List<FaultStep> flapSteps =
          RoundDraw.drawRound(trial, round).steps().stream()
              .takeWhile(step -> !step.name().equals("fault"))
              .toList();
      assertThat(flapSteps)
          .filteredOn(step -> Duration.ofSeconds(8).equals(step.duration()))
          .isNotEmpty()
          .hasSameSizeAs(
              flapSteps.stream().filter(step -> step.name().startsWith("link-")).toList());
    }
  }

  private static void validateSettings(String settings) {
    Adapters.validateSettings(SettingsLoader.load(null, List.of(settings.split(" ")), 2));
  }
}
