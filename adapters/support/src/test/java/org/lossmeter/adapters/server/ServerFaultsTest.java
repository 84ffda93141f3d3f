package org.lossmeter.adapters.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.volume.Volume;

class ServerFaultsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          action: power-cut | WRITE_BACK
          action: disk-stall | WRITE_BACK
          action: disk-error | WRITE_BACK
          action: power-cut, torn_writes: true | WRITE_THROUGH
          action: disk-full | WRITE_THROUGH
          """)
  void volumeSeesEachWriteOnlyIfAStepMayRefuseOrTearIt(String fields, Volume.WriteMode expected) {
    String steps = "fault.steps=[{name: fault, target: primary, " + fields + "}]";

    assertThat(ServerFaults.selectWriteMode(SettingsLoader.load(null, List.of(steps), 2)))
        .isEqualTo(expected);
  }

  @Test
  void findsATmpfsBehindASymbolicLink(@TempDir Path directory) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("logs"), Path.of("/dev/shm"));

    assertThat(ServerFaults.isTmpfsPath(link.toString())).isTrue();
    assertThat(ServerFaults.isTmpfsPath(link + "/relay-bin")).isTrue();
    assertThat(ServerFaults.isTmpfsPath("/absent/logs/relay-bin")).isFalse();
  }

  @Test
  void missesATmpfsThatAnotherMachineMountsElsewhere() {
    KnownIssue.expectStatedLimit(
        "tmpfs-at-another-path",
        "to be true",
        () -> assertThat(ServerFaults.isTmpfsPath("/mnt/ramdisk/mysql")).isTrue());
  }
}
