package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.settings.LocalConfiguration;

@Tag("extended")
@Tag("postgresql")
class PostgresqlShutdownTest {
  private static final List<String> SETTINGS =
      List.of(
          "database.type=postgresql",
          "replication.mode=async",
          "load.rate=200",
          "fault.type=graceful-shutdown");

  /** A fast shutdown ends the WAL senders only after the standbys have all WAL. */
  @Test
  void gracefulShutdownLosesNothingUnderAsync(@TempDir Path directory) throws Exception {
    AdapterContractTest.assumeRunnable(SETTINGS);
    assertFastShutdown(directory);
  }

  @Test
  void gracefulShutdownReachesTheServerBehindAWrapperScript(@TempDir Path directory)
      throws Exception {
    AdapterContractTest.assumeRunnable(SETTINGS);
    Path server =
        ServerPrograms.findProgram("postgresql", LocalConfiguration.load(null), "postgres")
            .toRealPath();
    // The server runs as another user.
    Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rwxr-xr-x");
    Files.setPosixFilePermissions(directory, permissions);
    Path binaryDirectory = Files.createDirectory(directory.resolve("bin"));
    Files.setPosixFilePermissions(binaryDirectory, permissions);
    Path wrapper =
        Files.writeString(
            binaryDirectory.resolve("postgres"),
            "#!/bin/sh\n'%s' \"$@\"\nexit $?\n".formatted(server));
    Files.setPosixFilePermissions(wrapper, permissions);
    try (Stream<Path> programs = Files.list(server.getParent())) {
      for (Path program : programs.filter(path -> !path.equals(server)).toList()) {
        Files.createSymbolicLink(binaryDirectory.resolve(program.getFileName()), program);
      }
    }
    Path localConfiguration =
        Files.writeString(directory.resolve("local.yaml"), "binary_directories: {postgresql: bin}");

    assertFastShutdown(directory, "--local-config=" + localConfiguration);
  }

  private static void assertFastShutdown(Path directory, String... options) throws Exception {
    String[] arguments =
        Stream.concat(SETTINGS.stream(), Stream.of(options)).toArray(String[]::new);
    try (RunningTrial trial = new RunningTrial(directory, arguments)) {
      assertThat(trial.awaitResult(0).at("/counts/lost").asLong(-1)).isZero();
      assertThat(trial.outputDirectory.resolve("logs/database-1/output.log"))
          .content()
          .contains("received fast shutdown request");
    }
  }
}
