package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.InventoryLoader;

class InventoryWatcherTest {
  private final List<String> logLines = new ArrayList<>();
  private Path file;
  private InventoryWatcher watcher;

  @BeforeEach
  void watchFile(@TempDir Path directory) throws IOException {
    file = Files.writeString(directory.resolve("inventory.yaml"), "hosts: [a, b]");
    watcher = new InventoryWatcher(file, InventoryLoader.load(file), logLines::add);
  }

  @Test
  void ignoresEveryPrefixOfAFileThatIsBeingSaved() throws IOException {
    String text = "hosts:\n- alpha\n- beta\n";
    for (int length = 0; length < text.length(); length++) {
      Files.writeString(file, text.substring(0, length));
      assertThat(pollHosts()).containsExactly("a", "b");
      Files.writeString(file, "hosts: [a, b]");
      pollHosts();
    }

    Files.writeString(file, text);
    pollHosts();

    assertThat(pollHosts()).containsExactly("alpha", "beta");
    assertThat(logLines).isEmpty();
  }

  /** A null {@code text} deletes the file. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"", "hosts: []", "hosts: [a, b", "hosts: [a, a]", "host: [c]", "\0\0\0"})
  void keepsMachinesAndWarnsOnceWhileTheFileIsInvalid(String text) throws IOException {
    Files.delete(file);
    if (text != null) {
      Files.writeString(file, text);
    }

    for (int count = 0; count < 4; count++) {
      assertThat(pollHosts()).containsExactly("a", "b");
    }
    assertThat(logLines).singleElement().asString().contains("invalid", file.toString());

    Files.writeString(file, "hosts: [c]");
    pollHosts();
    assertThat(pollHosts()).containsExactly("c");
  }

  private List<String> pollHosts() {
    return watcher.pollInventory().agents().stream().map(Endpoint::host).toList();
  }
}
