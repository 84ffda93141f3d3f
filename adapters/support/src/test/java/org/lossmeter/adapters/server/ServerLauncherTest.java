package org.lossmeter.adapters.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.volume.VolumeProbe;

class ServerLauncherTest {
  @TempDir Path root;

  /** Its server prints the device of its directory. */
  private record DeviceSetup(boolean changesDurability) implements ServerSetup {
    @Override
    public List<String> prepareServer(ProcessConfiguration node, ServerDirectory directory) {
      return List.of("stat", "--format=%d", ".");
    }

    @Override
    public boolean changesDurabilityOn(Path directory) {
      return changesDurability;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @SuppressWarnings("NullAway") // The launcher does not use its adapter.
  void serverDoesNotSeeAFilesystemThatChangesItsDurability(boolean changesDurability)
      throws IOException {
    assumeThatCode(() -> VolumeProbe.checkMachine(false)).doesNotThrowAnyException();
    ProcessConfiguration node =
        new ProcessConfiguration(
            LoopbackPlans.createPlan(SettingsLoader.load(null, List.of(), 2)),
            "database-1",
            1,
            "127.0.0.1",
            root.resolve("data").toString(),
            root.resolve("data").toString(),
            null,
            null);
    ServerLauncher launcher = new ServerLauncher(null, new DeviceSetup(changesDurability));
    try {
      LaunchCommand.Native launch = (LaunchCommand.Native) launcher.prepareLaunch(node);

      long device = Long.parseLong(ServerPrograms.runProgram(launch.arguments()).strip());

      assertThat(Files.getAttribute(root, "unix:dev").equals(device)).isEqualTo(!changesDurability);
    } finally {
      launcher.cleanUp(node);
    }
  }
}
