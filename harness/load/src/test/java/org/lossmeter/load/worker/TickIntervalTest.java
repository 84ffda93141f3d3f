package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class TickIntervalTest {
  @ParameterizedTest
  @CsvSource({
    "60000, 1, 20, 15, 1",
    "10000, 1, 20, 15, 3",
    "100, 1, 20, 15, 5",
    "60000, 50, 20, 15, 5",
    "60000, 50, 0, 15, 1",
    "60000, 50, 20, 6, 2"
  })
  void followsRateAndConnectionSharing(
      long rate,
      int clientsPerConnection,
      long groupCommitMillis,
      long batchMillis,
      long expectedMillis) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "load.clients=400",
                "load.rate=" + rate,
                "load.clients_per_connection=" + clientsPerConnection,
                "ledger.batch_interval=" + batchMillis + "ms"),
            8);

    assertThat(TickInterval.computeInterval(settings, Duration.ofMillis(groupCommitMillis)))
        .hasMillis(expectedMillis);
  }
}
