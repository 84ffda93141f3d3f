package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.control.Credentials;
import org.lossmeter.process.Commands;
import org.lossmeter.systemtests.LossmeterProcess;

/** Loses an agent that hosts one ledger node, together with that node, before the first round. */
@Tag("extended")
class LostLedgerMachineTest {
  private static final int AGENT_COUNT = 4;

  @TempDir Path directory;
  private final List<LossmeterProcess> agents = new ArrayList<>();

  @BeforeEach
  void startAgents() throws Exception {
    Credentials.generate(directory.resolve("credentials"));
    for (int index = 0; index < AGENT_COUNT; index++) {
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
      String pids = node.parent().orElseThrow().pid() + " " + node.pid();
      Commands.runCommand(List.of("sh", "-c", "kill -s " + signal + " " + pids), Map.of());

      assertThat(trial.awaitResult(0).get("rounds"))
          .extracting(round -> round.get("verdict").asText())
          .containsExactly("zero_loss", "zero_loss", "zero_loss");
    }
  }
}
