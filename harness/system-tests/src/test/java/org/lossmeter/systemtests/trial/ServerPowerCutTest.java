package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.control.Credentials;
import org.lossmeter.process.Commands;
import org.lossmeter.storage.PowerSupply;
import org.lossmeter.systemtests.LossmeterProcess;

@Tag("extended")
@Tag("postgresql")
class ServerPowerCutTest {
  private static final String CAMPAIGN =
      "{faults: [power-cut], profiles: {main: {settings: {database.type: postgresql}}}}";
  private static final String TRIAL =
      "trial --set=database.type=postgresql --set=fault.type=power-cut";
  private static final String REFUSAL = "power-cut for database.type postgresql needs FUSE";
  private static final String SEPARATE_STEPS =
      "fault.steps="
          + List.of(
              "{action: disk-delay, target: replicas, delay: 500ms}",
              "{action: wait, duration: 700ms}",
              "{action: power-cut, target: replica-1}",
              "{action: power-cut, target: replica-2}",
              "{name: fault, action: power-cut, target: primary}",
              "{action: heal}",
              "{action: restart, target: replicas}");

  /**
   * Under {@code remote_write}, a standby starts its fsync right after it has confirmed a write.
   */
  @ParameterizedTest
  @CsvSource({
    "receive, false, 3, replica confirmed before fsync",
    "receive, true, 3, replica confirmed before fsync",
    "fsync, false, 0, zero_loss"
  })
  void clusterPowerCutInterruptsTheStandbysFsync(
      String ackPoint,
      boolean separateSteps,
      int expectedExitCode,
      String expectedText,
      @TempDir Path directory)
      throws IOException {
    String[] settings = {
      "database.type=postgresql",
      "replication.ack_point=" + ackPoint,
      separateSteps ? SEPARATE_STEPS : "fault.type=cluster-power-cut",
      "load.rate=200",
      "load.on_timeout=close"
    };
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      trial.awaitResult(expectedExitCode);

      assertThat(trial.process.readStdout()).contains(expectedText);
    }
  }

  @Test
  void exitOfAVolumeIsAHarnessFailure(@TempDir Path directory) throws Exception {
    String[] settings = {
      "database.type=postgresql", "fault.type=power-cut", "load.rate=200", "load.on_timeout=close"
    };
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      ProcessHandle agent = trial.awaitLoad().get("database-2").parent().orElseThrow();

      agent
          .children()
          .filter(child -> readCommandLine(child).matches("(?s).*VolumeMain.*/database-2.*"))
          .findFirst()
          .orElseThrow()
          .destroyForcibly();

      assertThat(trial.awaitResult(4).toString()).contains("harness_failed", "volume_failed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"campaign campaign.yaml --dry-run", TRIAL})
  void machineWithoutFuseIsRefusedBeforeAnyTrial(String arguments, @TempDir Path directory)
      throws IOException {
    AdapterContractTest.assumeRunnable(List.of("database.type=postgresql", "fault.type=power-cut"));
    Files.writeString(directory.resolve("campaign.yaml"), CAMPAIGN);
    ProcessBuilder builder = buildCommandWithoutFuse(directory, arguments + " --output=out");

    assertThatThrownBy(() -> Commands.runProcess(builder, "lossmeter"))
        .hasMessageContainingAll("code 2", REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"trial --dry-run", "trial"})
  void mariadbInSharedMemoryIsRefusedWithoutFuse(String command, @TempDir Path directory) {
    AdapterContractTest.assumeRunnable(List.of("database.type=mariadb"));
    ProcessBuilder builder =
        buildCommandWithoutFuse(
            directory,
            command + " --set=database.type=mariadb --output=/dev/shm/" + directory.getFileName());

    assertThatThrownBy(() -> Commands.runProcess(builder, "lossmeter"))
        .hasMessageContainingAll("code 2", "changes the server's durability");
  }

  @Test
  void agentWithoutFuseIsRefusedBeforeAnyTrial(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("campaign.yaml"), CAMPAIGN);
    Credentials.generate(directory.resolve("credentials"));
    Process agent =
        buildCommandWithoutFuse(
                directory,
                "agent --data-directory=agent --listen=127.0.0.1:0 --credentials=credentials")
            .start();
    try {
      String address = agent.inputReader().readLine().replaceFirst(".* on (.*)\\.", "$1");
      Files.writeString(directory.resolve("inventory.yaml"), "hosts: [\"" + address + "\"]");
      for (String command :
          List.of("campaign campaign.yaml --dry-run", "campaign campaign.yaml", TRIAL)) {
        String arguments = " --inventory=inventory.yaml --credentials=credentials --output=out";
        try (LossmeterProcess process =
            new LossmeterProcess(directory, (command + arguments).split(" ", -1))) {
          assertThat(process.awaitExit(2).readStderr()).contains(address + ", " + REFUSAL);
        }
      }
    } finally {
      agent.destroyForcibly().onExit().join();
    }
  }

  /** In the command's own mount namespace, the device is one that cannot be mounted. */
  private static ProcessBuilder buildCommandWithoutFuse(Path directory, String arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "unshare",
                "--mount",
                "--map-root-user",
                "sh",
                "-c",
                "mount --no-mtab --bind /dev/null /dev/fuse && exec \"$@\"",
                "sh"));
    command.addAll(LossmeterProcess.buildLauncher());
    command.addAll(List.of(arguments.split(" ", -1)));
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().put("XDG_STATE_HOME", directory.resolve("state").toString());
    return builder;
  }

  /**
   * The test clears the flag seconds before the step's SIGSTOP. The primary's replication ends at
   * the flag, so each later ack would be lost.
   */
  @Test
  void writesSentAfterTheFlagAreNotAcknowledged(@TempDir Path directory) throws Exception {
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "replication.mode=async",
            "fault.type=power-cut",
            "failover.detection_timeout=6s",
            "load.rate=200")) {
      clearFlag(awaitPrimary(trial));

      trial.process.waitUntil(() -> Files.exists(trial.outputDirectory.resolve("result.json")));
      assertThat(trial.readJson("result.json").requiredAt("/counts/lost").asLong()).isLessThan(200);
    }
  }

  /** As above, with a worker on another agent than the primary, which cannot read its flag. */
  @Test
  void remoteClientGetsNoReplyAfterTheFlag(@TempDir Path directory) throws Exception {
    Credentials.generate(directory.resolve("credentials"));
    List<LossmeterProcess> agents = new ArrayList<>();
    try {
      List<String> hosts = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        agents.add(
            new LossmeterProcess(
                directory,
                "agent",
                "--data-directory=agent-" + index,
                "--listen=127.0.0.1:0",
                "--cores=4",
                "--credentials=credentials"));
      }
      for (LossmeterProcess agent : agents) {
        agent.waitUntil(() -> agent.readStdout().endsWith(".\n"));
        hosts.add(agent.readStdout().strip().replaceFirst(".* on (.*)\\.", "\"$1\""));
      }
      Files.writeString(directory.resolve("inventory.yaml"), "hosts: " + hosts);
      try (RunningTrial trial =
          new RunningTrial(
              directory,
              "--inventory=inventory.yaml",
              "--credentials=credentials",
              "placement=spread",
              "replication.mode=async",
              "fault.type=power-cut",
              // The flag also silences the primary's heartbeats, from the start of the load.
              "failover.detection_timeout=12s",
              "fault.at=8s",
              "load.duration=10s",
              "load.rate=200")) {
        JsonNode primary = awaitPrimary(trial);
        clearFlag(primary);
        assertThat(trial.readJson("processes.json").get("processes"))
            .anyMatch(
                process ->
                    process.get("role").asText().equals("worker")
                        && !process.get("agent").equals(primary.get("agent")));

        trial.process.waitUntil(() -> Files.exists(trial.outputDirectory.resolve("result.json")));
        JsonNode result = trial.readJson("result.json");
        assertThat(result.requiredAt("/counts/lost").asLong()).isLessThan(200);
        // Remote replicas could keep the loss small, although a worker still gets replies.
        assertThat(result.required("reason_details").toString())
            .contains("no write was seen to reach database-1");
      }
    } finally {
      agents.forEach(LossmeterProcess::close);
    }
  }

  private static JsonNode awaitPrimary(RunningTrial trial) throws Exception {
    trial.awaitLoad();
    return trial
        .readJson("processes.json")
        .get("processes")
        .valueStream()
        .filter(process -> process.get("name").asText().equals("database-1"))
        .findFirst()
        .orElseThrow();
  }

  private static void clearFlag(JsonNode primary) throws IOException {
    new PowerSupply(Path.of(primary.get("data_directory").asText(), "..").normalize())
        .setPower(List.of(1), false);
  }

  /** {@code ProcessHandle.info} truncates a long command line. */
  static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException exited) {
      return "";
    }
  }

  /** A cut can follow a sync by chance, so the trial has several rounds. */
  @Test
  void primaryCannotSyncItsAcknowledgedWritesBeforeTheCut(@TempDir Path directory)
      throws IOException {
    String[] settings = {
      "database.type=postgresql",
      "replication.mode=async",
      "database.settings.synchronous_commit='off'",
      "database.settings.wal_writer_delay=50ms",
      "fault.steps=[{name: fault, action: power-cut, target: databases},"
          + " {action: restart, target: databases}]",
      "fault.count=4",
      "fault.varied=false",
      "fault.requires_failover=false",
      "failover.restart_as_primary=true",
      "failover.detection_timeout=5s",
      "load.rate=300",
      "load.on_timeout=close"
    };
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      assertThat(trial.awaitResult(3).get("verdict").asText()).isEqualTo("loss");
    }
  }
}
