package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;

class InventoryLoaderTest {
  @TempDir Path directory;

  @Test
  void expandsRangesAndAppliesDefaultPort() throws IOException {
    Inventory inventory =
        loadText("\uFEFFport: 7_000\r\nhosts:\r\n- DB[09-10]\r\n- r[1-2]n[9:10]:81\r\n");

    assertThat(inventory.agents())
        .extracting(Endpoint::toString)
        .containsExactly("db09:7000", "db10:7000", "r1n9:81", "r1n10:81", "r2n9:81", "r2n10:81");
  }

  @Test
  void readsNetworkCapacityWithDefaults() throws IOException {
    assertThat(loadText("hosts: a").network()).isEqualTo(NetworkCapacity.DEFAULT);
    assertThat(loadText("hosts: a\nnetwork: {packets_per_second: 2_000_000}").network())
        .isEqualTo(new NetworkCapacity(2_000_000, NetworkCapacity.DEFAULT.megabitsPerSecond()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      hosts: []                  | lists no hosts
      host: a                    | nearest valid name is hosts
      hosts: [a, "A:7400"]       | lists a:7400 twice
      hosts: a[5-1]              | an ascending range
      hosts: a[1-999999999]      | more than 10000 agents
      hosts: a:70000             | a port from 1 to 65535
      hosts: a, b                | a host name or IPv4 address
      """)
  void refusesInvalidInventory(String text, String expectedCause) {
    assertRefused(() -> loadText(text), "inventory.yaml, line 1", expectedCause);
  }

  private Inventory loadText(String text) throws IOException {
    return InventoryLoader.load(Files.writeString(directory.resolve("inventory.yaml"), text));
  }
}
