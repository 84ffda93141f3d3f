package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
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
        "action: purge-relay-log | not supported for database.type redis",
        "action: repoint, peers: databases | one source"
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
}
