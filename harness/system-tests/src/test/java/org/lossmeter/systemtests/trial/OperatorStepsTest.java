package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class OperatorStepsTest {
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "postgresql", "redis"})
  void serversAcceptThePresetsThatWipeADisk(String type) {
    for (String preset : List.of("empty-disk-restart", "damaged-log-tail")) {
      TrialSettings settings =
          SettingsLoader.load(
              null, List.of("database.type=" + type, "fault.type=" + preset, "fault.count=2"), 2);

      assertThatCode(() -> Adapters.validateSettings(settings)).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "action: change-setting, setting: dir, value: data | dir is refused",
        "action: purge-relay-log | not supported for database.type redis"
      })
  void inapplicableCommandIsRefused(String fields, String expectedMessage) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of("database.type=redis", "fault.steps=[{target: replica-1, " + fields + "}]"),
            2);

    assertThatThrownBy(() -> Adapters.validateSettings(settings))
        .hasMessageContaining(expectedMessage);
  }

  @Tag("extended")
  @Test
  void primaryThatRestartsEmptyWithTheTeamsFileLosesWritesAndRecordsNoSecret(
      @TempDir Path directory) throws IOException {
    AdapterContractTest.assumeInstalled("redis");
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "--local-config=" + Path.of("../../examples/configurations/local.yaml").toRealPath(),
            "database.type=redis",
            "database.configuration=redis",
            "replication.mode=async",
            "failover.manager=sentinel",
            "failover.detection_timeout=10s",
            "failover.deadline=11s",
            "failover.settle_time=2s",
            "fault.type=empty-disk-restart")) {
      assertThat(trial.awaitResult(3).at("/counts/lost").asLong()).isPositive();
      JsonNode settings =
          trial.readJson("recording/trial.json").at("/observations/servers/0/settings");
      assertThat(settings.path("save").asText()).isEqualTo("900 1 300 10");
      assertThat(settings.path("configuration.overridden").asText()).contains("dir", "requirepass");
      trial.assertSecretAbsent("example-secret");
    }
  }
}
