package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class BatchDefaultTest {
  @ParameterizedTest
  @CsvSource({
    "load.rate=1000, 10000",
    "load.rate=200, 1",
    "load.rate=auto, 1",
    "replication.ack_point=receive, 1",
    "load.retries=1, 1",
    "load.workload=transfer, 1",
    "load.writes_per_commit=1, 1"
  })
  void batchesOnlyAppendsAtAFixedRateThatSyncedReplicasCannotConfirm(
      String override, int expected) {
    TrialSettings settings =
        SettingsLoader.load(null, List.of("database.type=mysql", "load.rate=1000", override), 2);

    assertThat(settings.load().writesPerCommit()).isEqualTo(expected);
    assertThat(SettingsLoader.load(null, SettingsLoader.formatOverrides(settings), 2))
        .isEqualTo(settings);
  }
}
