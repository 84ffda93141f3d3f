package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code failover.tool} on real servers, with the shipped recipes. */
@Tag("extended")
class FailoverToolTest {
  private static final Path EXAMPLES = Path.of("../../examples").toAbsolutePath();
  private static final String COMMON_SETTINGS =
      "load.rate=100 load.clients=8 load.on_timeout=close fault.varied=false failover.detection_timeout=6s failover.deadline=20s";

  @TempDir Path directory;

  /** The second round needs the fence, the restore and the recipe's {@code rejoin}. */
  @Test
  void repmgrLosesTheWritesOfAnIsolatedAsyncPrimaryInEachRound() throws IOException {
    assumeThat(Path.of("/usr/lib/postgresql/15/bin/repmgrd")).exists();
    try (RunningTrial trial =
        startTrial(
            EXAMPLES.resolve("repmgr/local.yaml"),
            "database.type=postgresql failover.tool=repmgr replication.mode=async fault.type=one-way-partition fault.count=2")) {
      JsonNode result = trial.awaitResult(3);

      assertThat(result.get("rounds").valueStream().map(round -> round.get("verdict").asText()))
          .as(result.get("reason_details").toString())
          .containsExactly("loss", "loss");
      JsonNode settings = result.at("/trial/observations/servers/0/settings");
      assertThat(settings.get("failover_tool_sha256").asText()).hasSize(64);
      assertThat(settings.get("failover_tool_version").asText()).contains("repmgr", "HAProxy");
    }
  }

  @Test
  void mhaScriptLosesNothingUnderSemiSync() throws IOException {
    AdapterContractTest.assumeRunnable(List.of("database.type=mariadb"));
    try (RunningTrial trial =
        startTrial(
            EXAMPLES.resolve("mha/local.yaml"),
            "database.type=mariadb failover.tool=mha replication.ack_point=receive fault.type=kill-9 fault.count=2")) {
      assertThat(trial.awaitResult(0).get("rounds")).hasSize(2);
    }
  }

  @Test
  void mhaScriptPromotesNoReplicaWhoseApplierHasStoppedWithABacklog() throws Exception {
    String script =
        """
        import failover
        class Replica:
            def query_channel(self): return {"Replica_SQL_Running": "No"}
            def count_transactions(self): return 10, 9
        failover.apply_relay_log(Replica())
        """;
    ProcessBuilder builder =
        new ProcessBuilder("/usr/bin/python3", "-B", "-c", script)
            .directory(EXAMPLES.resolve("mha").toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .putAll(Map.of("LOSSMETER_USER", "", "LOSSMETER_PASSWORD_FILE", "/dev/null"));

    assertThat(builder.start().getInputStream())
        .asString(StandardCharsets.UTF_8)
        .contains("has stopped with a backlog");
  }

  @Test
  void promotesNoNodeForAToolThatOnlyPrintsItsPassword() throws IOException {
    try (RunningTrial trial =
        startOwnTool(
            "{start: [sh, -c, 'echo password=$(cat \"$LOSSMETER_PASSWORD_FILE\"); exec sleep infinity']}")) {
      assertThat(trial.awaitResult(4).get("reasons").toString()).contains("no_primary");
      assertThat(trial.outputDirectory.resolve("logs/database-2/output.log"))
          .content()
          .containsPattern("password=\\*+\n");
    }
  }

  @Test
  void failedSetupEndsTheTrialWithItsOutput() throws IOException {
    try (RunningTrial trial =
        startOwnTool(
            "{start: [sleep, infinity], setup: [sh, -c, 'psql -Atc \"SELECT current_user\"; exit 7']}")) {
      assertThat(trial.awaitResult(4).get("reason_details").toString())
          .contains("failover_tools.ours.setup on database-1 exited with code 7: lossmeter_tool");
    }
  }

  private RunningTrial startOwnTool(String entry) throws IOException {
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql"));
    return startTrial(
        Files.writeString(directory.resolve("local.yaml"), "failover_tools: {ours: " + entry + "}"),
        "database.type=postgresql failover.tool=ours failover.detection_timeout=1s failover.deadline=3s");
  }

  private RunningTrial startTrial(Path localFile, String settings) throws IOException {
    return new RunningTrial(
        directory, (COMMON_SETTINGS + " " + settings + " --local-config=" + localFile).split(" "));
  }
}
