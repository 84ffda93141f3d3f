package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.control.Credentials;
import org.lossmeter.process.Commands;
import org.lossmeter.systemtests.LossmeterProcess;

/** Loses agents that host one ledger node each, together with those nodes. */
@Tag("extended")
class LostLedgerMachineTest {
  /** One for the trial, and three for its ledger. */
  private static final int AGENT_COUNT = 4;

  @TempDir Path directory;
  private final List<LossmeterProcess> agents = new ArrayList<>();

  private void startAgents(int agentCount) throws Exception {
    Credentials.generate(directory.resolve("credentials"));
    for (int index = 0; index < agentCount; index++) {
      agents.add(
          new LossmeterProcess(
              directory,
              "agent",
              "--data-directory=agent-" + index,
              "--listen=127.0.0.1:0",
              "--cores=4",
              "--credentials=credentials"));
    }
    List<String> hosts = new ArrayList<>();
    for (LossmeterProcess agent : agents) {
      agent.waitUntil(() -> agent.readStdout().endsWith(".\n"));
      hosts.add(agent.readStdout().strip().replaceFirst(".* on (.*)\\.", "\"$1\""));
    }
    Files.writeString(directory.resolve("inventory.yaml"), "hosts: " + hosts);
  }

  @AfterEach
  void stopAgents() {
    agents.forEach(LossmeterProcess::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void everyPowerCutIsConclusive(String signal) throws Exception {
    startAgents(AGENT_COUNT);
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "--inventory=inventory.yaml",
            "--credentials=credentials",
            "placement=compact",
            "fault.type=power-cut",
            "fault.count=3",
            "fault.varied=false",
            "failover.settle_time=1s")) {
      Map<String, ProcessHandle> processes = trial.awaitLoad();
      ProcessHandle node =
          Stream.of("ledger-1", "ledger-2", "ledger-3")
              .map(processes::get)
              .filter(
                  ledger ->
                      processes.values().stream()
                              .filter(other -> other.parent().equals(ledger.parent()))
                              .count()
                          == 1)
              .findFirst()
              .orElseThrow();
      signalMachine(node, signal);

      assertThat(trial.awaitResult(0).get("rounds"))
          .extracting(round -> round.get("verdict").asText())
          .containsExactly("zero_loss", "zero_loss", "zero_loss");
    }
  }

  /** The first machine is only paused, and returns after its node was replaced. */
  @Test
  void replacementOutlastsTheLossOfASecondMachine() throws Exception {
    startAgents(AGENT_COUNT + 1);
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "--inventory=inventory.yaml",
            "--credentials=credentials",
            "placement=compact",
            "fault.type=kill-9",
            "fault.count=4",
            "fault.varied=false",
            "load.duration=45s",
            "ledger.quorum_timeout=10s")) {
      Map<String, ProcessHandle> processes = trial.awaitLoad();
      ProcessHandle former = processes.get("ledger-1");
      signalMachine(former, "STOP");
      trial.process.waitUntil(() -> hasReplacementCaughtUp(trial, former));
      signalMachine(former, "CONT");
      signalMachine(processes.get("ledger-2"), "KILL");
      trial.process.waitUntil(() -> !former.isAlive());

      JsonNode result = trial.awaitResult(0);
      assertThat(result.get("rounds")).hasSize(4);
      assertThat(result.at("/trial/seal/epoch").asInt()).isEqualTo(2);
    }
  }

  @Test
  void replacedMachineCausesNoErrorAtTheEnd() throws Exception {
    startAgents(AGENT_COUNT + 1);
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "--inventory=inventory.yaml",
            "--credentials=credentials",
            "placement=compact",
            "load.duration=10m",
            "fault.at=9m",
            "ledger.quorum_timeout=10s")) {
      signalMachine(trial.awaitLoad().get("ledger-1"), "KILL");
      trial.process.awaitStderr("Replacing ledger-1");
      trial.process.getHandle().destroy();

      trial.awaitResult(4);
      assertThat(trial.process.readStderr()).doesNotContain("failed on agent");
    }
  }

  private static boolean hasReplacementCaughtUp(RunningTrial trial, ProcessHandle former)
      throws IOException {
    for (JsonNode process : trial.readJson("processes.json").get("processes")) {
      Path log = Path.of(process.get("data_directory").asText(), "ledger.log");
      if (process.get("name").asText().equals("ledger-1")
          && process.get("pid").asLong() != former.pid()
          && Files.exists(log)) {
        return Files.readString(log, StandardCharsets.ISO_8859_1).contains("in service in epoch");
      }
    }
    return false;
  }

  private static void signalMachine(ProcessHandle node, String signal) throws IOException {
    String pids = node.parent().orElseThrow().pid() + " " + node.pid();
    Commands.runCommand(List.of("sh", "-c", "kill -s " + signal + " " + pids), Map.of());
  }
}
