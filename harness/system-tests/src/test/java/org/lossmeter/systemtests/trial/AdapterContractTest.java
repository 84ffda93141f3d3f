package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapters.testkit.AdapterContract;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.systemtests.LossmeterProcess;

/** Runs the test kit against every adapter. One whose server is not installed is skipped. */
@Tag("extended")
class AdapterContractTest {
  private static final String TYPES = "org.lossmeter.adapter.Adapters#listTypes";

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource(TYPES)
  void semiSyncLosesNothingWhenALaggingReplicaIsPromoted(String type) throws IOException {
    createContract(type).checkSemiSyncLosesNothing(directory);
  }

  @ParameterizedTest
  @MethodSource(TYPES)
  void asyncLosesWritesWhenALaggingReplicaIsPromoted(
      String type, @TempDir(factory = DiskDirectoryFactory.class) Path diskDirectory)
      throws IOException {
    createContract(type).checkAsyncLosesWrites(diskDirectory);
    assertProcessIdentities(diskDirectory.resolve("trial"));
  }

  @ParameterizedTest
  @MethodSource(TYPES)
  void unknownServerSettingIsRefused(String type) throws IOException {
    createContract(type).checkUnknownSettingIsRefused(directory);
  }

  /** Each ack must name its server process and term as the role polls do. */
  static void assertProcessIdentities(Path trialDirectory) throws IOException {
    Recording recording = RecordingReader.read(trialDirectory.resolve("recording"));
    List<RoleObservation> roles = recording.trial().observations().roles();

    assertThat(recording.outcomes().getAcksByOrigin().keySet())
        .isNotEmpty()
        .allMatch(origin -> roles.stream().anyMatch(role -> role.isPrimaryOf(origin)));
  }

  static void assumeInstalled(String type) {
    assumeRunnable(List.of("database.type=" + type, "fault.type=kill-9"));
  }

  static void assumeRunnable(List<String> overrides) {
    TrialSettings settings = SettingsLoader.load(null, overrides, 2);
    assumeThatCode(() -> Adapters.checkMachine(settings, LocalConfiguration.load(null)))
        .doesNotThrowAnyException();
  }

  private static AdapterContract createContract(String type) {
    assumeInstalled(type);
    return new AdapterContract(LossmeterProcess.buildLauncher(), type, List.of());
  }
}
