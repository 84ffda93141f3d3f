package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;

class ReplicationResolutionTest {
  @ParameterizedTest
  @CsvSource({"0, ASYNC", "1, SEMI_SYNC", "2, SEMI_SYNC", "4, SYNC"})
  void observedWaitCountReplacesTheDefaultMode(int awaitedCount, ReplicationMode expectedMode) {
    TrialSettings settings = loadSettings(awaitedCount, "seed=1");

    assertThat(settings.replication().mode()).isEqualTo(expectedMode);
    assertThat(settings.replication().countAwaitedReplicas(5)).isEqualTo(awaitedCount);
    assertThat(settings.replication().ackPoint()).isEqualTo(AckPoint.RECEIVE);
    assertThat(settings.replication().resolveRequested().ackPoint()).isEqualTo(AckPoint.FSYNC);
    assertThat(SettingsLoader.formatOverrides(settings))
        .noneMatch(override -> override.startsWith("replication."));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 | replication.mode=semi-sync | is semi-sync, but the servers run async (my.cnf, line 3)",
        "2 | replication.mode=sync | is sync, but the servers run semi-sync",
        "2 | replication.wait_count=3 | is 3, but the servers run 2",
        "1 | replication.ack_point=fsync | is fsync, but the servers run receive",
        "1 | replication.fallback_timeout=never | is never, but the servers run 10s",
        "4 | replication.wait_count=4 | needs replication.mode: sync"
      })
  void refusesAStatedValueThatDisagrees(int awaitedCount, String override, String expectedMessage) {
    assertThatThrownBy(() -> loadSettings(awaitedCount, override))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void inspectsAgainWithTheTimeoutsThatDeriveFromTheFirstInspection() {
    List<Duration> settleTimes = new ArrayList<>();
    ReplicationResolver resolver =
        settings -> {
          settleTimes.add(settings.failover().settleTime());
          return new ReplicationResolver.Resolution(
              settings.replication(), "patroni.yml", Duration.ofSeconds(20));
        };

    SettingsLoader.load(null, List.of(), 2, resolver);

    assertThat(settleTimes).last().isEqualTo(Duration.ofSeconds(30));
  }

  @Test
  void recordedSettingsLoadUnchanged(@TempDir Path directory) throws IOException {
    TrialSettings settings = loadSettings(2, "replication.mode=semi-sync");
    Path file = Files.write(directory.resolve("trial.json"), Json.toBytes(settings));

    assertThat(SettingsLoader.load(file, List.of(), 2, createResolver(2)).replication())
        .isEqualTo(settings.replication());
  }

  private static TrialSettings loadSettings(int awaitedCount, String override) {
    return SettingsLoader.load(
        null, List.of("database.nodes=5", override), 2, createResolver(awaitedCount));
  }

  private static ReplicationResolver createResolver(int awaitedCount) {
    return stated ->
        new ReplicationResolver.Resolution(
            stated
                .replication()
                .withObserved(5, awaitedCount, Duration.ofSeconds(10), AckPoint.RECEIVE),
            "my.cnf, line 3",
            null);
  }
}
