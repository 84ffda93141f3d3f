package org.lossmeter.adapters.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.SettingsLoader;

class ErasureTest {
  @TempDir Path root;

  /** Replaces {@code data/table} with that of a new installation, and knows no other data file. */
  private static final class TableSetup implements ServerSetup {
    @Override
    public List<String> prepareServer(ProcessConfiguration node, ServerDirectory directory) {
      return List.of("true");
    }

    @Override
    public void eraseData(ProcessConfiguration node, ServerDirectory directory) throws IOException {
      Files.writeString(directory.resolveLocalPath("data/table"), "");
    }

    @Override
    public boolean isConfigurationFile(Path file) {
      return file.equals(Path.of("server.conf"));
    }
  }

  @BeforeEach
  void writeFiles() throws IOException {
    Files.createDirectories(root.resolve("server/data"));
    Files.writeString(root.resolve("server/server.conf"), "setting");
    Files.writeString(root.resolve("server/data/table"), "rows");
  }

  @Test
  void wipeMayKeepTheConfigurationAndInstallNewFiles() throws IOException {
    assertThat(wipeNode()).isTrue();

    assertThat(root.resolve("server/server.conf")).hasContent("setting");
    assertThat(root.resolve("server/data/table")).isEmptyFile();
  }

  @Test
  void wipeFailsIfAnyOtherFileRemains() throws IOException {
    Files.writeString(root.resolve("server/data/log"), "rows");

    assertThatThrownBy(this::wipeNode).hasMessage("the wipe of database-1 left its file data/log");
  }

  @SuppressWarnings("NullAway") // The launcher does not use its adapter.
  private boolean wipeNode() throws IOException {
    ProcessConfiguration node =
        new ProcessConfiguration(
            LoopbackPlans.createPlan(SettingsLoader.load(null, List.of(), 2)),
            "database-1",
            1,
            "127.0.0.1",
            root.toString(),
            root.toString(),
            null,
            null);
    ServerLauncher launcher = new ServerLauncher(null, new TableSetup());
    try {
      return launcher.replaceData(node, null);
    } finally {
      launcher.cleanUp(node);
    }
  }
}
