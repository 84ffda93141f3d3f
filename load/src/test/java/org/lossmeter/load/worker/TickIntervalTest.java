package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class TickIntervalTest {
  @ParameterizedTest
  @CsvSource({
    "60000, 1, database.type=builtin, 1",
    "10000, 1, database.type=builtin, 3",
    "100, 1, database.type=builtin, 5",
    "60000, 50, database.type=builtin, 5",
    "60000, 50, database.type=redis, 1",
    "60000, 50, database.group_commit_interval=0s, 1",
    "60000, 50, ledger.batch_interval=6ms, 2"
  })
  void followsRateAndConnectionSharing(
      long rate, int clientsPerConnection, String override, long expectedMillis) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "load.clients=400",
                "load.rate=" + rate,
                "load.clients_per_connection=" + clientsPerConnection,
                override),
            8);

    assertThat(TickInterval.computeInterval(settings)).hasMillis(expectedMillis);
  }
}
