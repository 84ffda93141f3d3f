package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Like {@link PostgresqlCasesTest}, for a user's patroni.yml. */
@Tag("extended")
@Tag("postgresql")
class PatroniCasesTest {
  /** Patroni outlives its server, and restarts it. */
  @Test
  void crashOfTheServerIsAnUnplannedFault(@TempDir Path directory) throws Exception {
    try (RunningTrial trial = startTrial(directory, "")) {
      ProcessHandle standby = Objects.requireNonNull(trial.awaitLoad().get("database-3"));
      standby
          .descendants()
          .filter(
              process ->
                  isServer(process)
                      && process.parent().filter(PatroniCasesTest::isServer).isPresent())
          .min(Comparator.comparing(process -> process.info().startInstant().orElse(Instant.MAX)))
          .orElseThrow()
          .destroyForcibly();

      assertThat(trial.awaitResult(5).get("reason_details").toString())
          .contains("database-3 exited without a fault step");
    }
  }

  /**
   * Neither exit logs a crash: database-2 loses a child, and database-3 gets an immediate shutdown.
   */
  @Test
  void exitWithoutACrashMessageIsAnUnplannedFault(@TempDir Path directory) throws Exception {
    try (RunningTrial trial = startTrial(directory, "database.settings.log_min_messages=fatal")) {
      var nodes = trial.awaitLoad();
      findCheckpointer(Objects.requireNonNull(nodes.get("database-2"))).destroyForcibly();
      long postmasterPid =
          findCheckpointer(Objects.requireNonNull(nodes.get("database-3")))
              .parent()
              .orElseThrow()
              .pid();
      assertThat(new ProcessBuilder("sh", "-c", "kill -QUIT " + postmasterPid).start().waitFor())
          .isZero();

      assertThat(trial.awaitResult(5).get("reason_details").toString())
          .contains(
              "database-2 exited without a fault step", "database-3 exited without a fault step");
    }
  }

  private static RunningTrial startTrial(Path directory, String setting) throws Exception {
    String[] settings =
        ("database.type=postgresql failover.manager=patroni failover.detection_timeout=6s load.rate=100 load.on_timeout=close "
                + setting)
            .split(" ");
    AdapterContractTest.assumeRunnable(List.of(settings));
    return new RunningTrial(directory, settings);
  }

  private static ProcessHandle findCheckpointer(ProcessHandle node) {
    return node.descendants().filter(PatroniCasesTest::isCheckpointer).findFirst().orElseThrow();
  }

  private static boolean isCheckpointer(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"))
          .contains(": checkpointer");
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isServer(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/postgres");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      patroni-parameters-only   | 3 | do not set bootstrap.dcs.synchronous_mode
      patroni-altered           | 3 | postgresql.auto.conf, line 2
      patroni-own-standby-names | 0 | patroni-own-standby-names.yml, line 10
      """)
  void trialHasTheVerdictOfTheRealServers(
      String configuration, int expectedExitCode, String expectedOrigin, @TempDir Path directory)
      throws IOException {
    String manager = "failover.manager=patroni";
    String ttl = "failover.detection_timeout=6s";
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql", manager, ttl));

    assertThat(
            PostgresqlCasesTest.runCase(
                directory,
                "stall-then-kill.yaml",
                expectedExitCode,
                manager,
                ttl,
                "database.configuration=" + configuration))
        .content()
        .contains(expectedOrigin)
        .contains("patroni_version", "etcd_version", "haproxy_version");
  }
}
