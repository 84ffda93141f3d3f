package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.systemtests.LossmeterProcess;

/**
 * Trials whose verdict follows from the servers' own settings. None states {@code replication.*}.
 */
@Tag("extended")
@Tag("postgresql")
class PostgresqlCasesTest {
  private static final Path CASES = Path.of("src/test/resources/postgresql/cases").toAbsolutePath();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      postgresql-delayed-standbys.yaml | fault.count=1 | 0 | semi-sync
      postgresql-sync-suspended.yaml   | fault.count=1 | 3 | local during step relax
      postgresql-names-cleared.yaml    | fault.count=1 | 3 | during step relax
      stall-then-kill.yaml | database.configuration=one-named-standby | 0 | one-named-standby.conf, line 2
      stall-then-kill.yaml | database.configuration=local-commit      | 3 | local-commit.conf, line 3
      """)
  void trialHasTheVerdictOfTheRealServers(
      String file,
      String override,
      int expectedExitCode,
      String expectedText,
      @TempDir Path directory)
      throws IOException {
    AdapterContractTest.assumeInstalled("postgresql");

    assertThat(runCase(directory, file, expectedExitCode, override))
        .content()
        .contains(expectedText);
  }

  /** A cycle of links denies even root, as a data directory with mode 0700 denies other users. */
  @Test
  void unreadableAlterSystemFileRulesOutZeroLoss(@TempDir Path directory) throws Exception {
    AdapterContractTest.assumeInstalled("postgresql");
    Path alteredFile = directory.resolve("postgresql.auto.conf");
    Files.createSymbolicLink(alteredFile, alteredFile);
    Files.writeString(
        directory.resolve("own.conf"),
        "synchronous_standby_names = 'ANY 1 (*)'\ndata_directory = '" + directory + "'");
    Path localFile =
        Files.writeString(
            directory.resolve("own.yaml"), "configurations: {own: {server: own.conf}}");

    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "database.type=postgresql",
            "database.configuration=own",
            "load.rate=100",
            "load.on_timeout=close",
            "fault.count=1",
            "--local-config=" + localFile)) {
      assertThat(trial.awaitResult(5).get("reasons").toString()).contains("unread_configuration");
    }
  }

  /** Returns the recording's trial.json. */
  static Path runCase(Path directory, String file, int expectedExitCode, String... overrides)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "trial",
                CASES.resolve(file).toString(),
                "--local-config=" + CASES.resolve("local.yaml"),
                "--output=" + directory.resolve("out"),
                "--set=database.type=postgresql",
                "--set=seed=1"));
    Stream.of(overrides).forEach(override -> command.add("--set=" + override));
    try (LossmeterProcess process = new LossmeterProcess(directory, command)) {
      process.awaitExit(expectedExitCode);
    }
    return directory.resolve("out/recording/trial.json");
  }
}
