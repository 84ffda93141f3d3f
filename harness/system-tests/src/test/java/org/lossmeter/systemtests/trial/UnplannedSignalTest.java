package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.process.Commands;

/** Sends signals that no fault step accounts for. */
@Tag("extended")
class UnplannedSignalTest {
  @TempDir Path directory;

  @Test
  void stoppingEveryLedgerNodeLosesTheMajority() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory)) {
      Map<String, ProcessHandle> processes = trial.awaitLoad();
      for (String node : List.of("ledger-1", "ledger-2", "ledger-3")) {
        sendSignal("STOP", processes.get(node));
      }

      JsonNode result = trial.awaitResult(4);
      assertThat(result.get("reasons").toString()).contains("ledger_majority_lost");
      assertThat(result.has("counts")).isFalse();
    }
  }

  @Test
  void pausingAReplicaIsAnUnplannedFaultOfOneRound() throws Exception {
    try (RunningTrial trial =
        new RunningTrial(directory, "fault.count=2", "fault.varied=false", "fault.at=7s")) {
      ProcessHandle replica = trial.awaitLoad().get("database-3");
      sendSignal("STOP", replica);
      Thread.sleep(3_000);
      sendSignal("CONT", replica);

      JsonNode result = trial.awaitResult(5);
      assertThat(result.at("/rounds/0/reason_details").toString())
          .contains("database-3 was stopped without a fault step");
      assertThat(result.at("/rounds/1/verdict").asText()).isEqualTo("zero_loss");
    }
  }

  @Test
  void pauseOfTheAgentDuringTheFaultIsUnplanned() throws Exception {
    String steps =
        "fault.steps=[{name: fault, action: signal, signal: kill, target: primary}, {name: hold, action: wait, duration: 8s}]";
    try (RunningTrial trial = new RunningTrial(directory, steps)) {
      ProcessHandle agent = trial.awaitLoad().get("controller").parent().orElseThrow();
      trial.process.awaitStderr("fault step hold");
      sendSignal("STOP", agent);
      Thread.sleep(3_000);
      sendSignal("CONT", agent);

      assertThat(trial.awaitResult(5).get("reason_details").toString())
          .contains("the agent that relays the links of");
    }
  }

  @Test
  void stoppedControllerIsReplaced() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory)) {
      sendSignal("STOP", trial.awaitLoad().get("controller"));

      trial.awaitResult(0);
      assertThat(trial.outputDirectory.resolve("recording/events.csv"))
          .content()
          .contains("controller_takeover");
    }
  }

  @Test
  void killingTheLocalAgentMakesTheTrialInvalid() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory)) {
      trial.awaitLoad().get("controller").parent().orElseThrow().destroyForcibly();

      assertThat(trial.awaitResult(4).get("reasons").toString()).contains("harness_failed");
    }
  }

  @Test
  void stoppedLocalAgentIsKilledAndMakesTheTrialInvalid() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory)) {
      Map<String, ProcessHandle> processes = trial.awaitLoad();
      ProcessHandle agent = processes.get("controller").parent().orElseThrow();
      sendSignal("STOP", agent);

      JsonNode result = trial.awaitResult(4);
      assertThat(result.get("reasons").toString()).contains("harness_failed");
      assertThat(result.has("counts")).isFalse();
      assertThat(trial.process.readStderr()).contains("has been stopped for 30s");
      assertThat(agent.isAlive()).isFalse();
    }
  }

  private static void sendSignal(String signal, ProcessHandle process) throws IOException {
    Commands.runCommand(List.of("sh", "-c", "kill -s " + signal + " " + process.pid()), Map.of());
  }
}
