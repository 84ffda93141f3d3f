package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HarnessFailureTest {
  @TempDir Path directory;

  @Test
  void killingOneLedgerNodeChangesNothing() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory)) {
      trial.awaitLoad().get("ledger-2").destroyForcibly();

      assertThat(trial.awaitResult(0).at("/counts/uncovered_present").asLong()).isZero();
    }
  }

  @Test
  void killingTwoLedgerNodesGivesNoCounts() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory)) {
      Map<String, ProcessHandle> processes = trial.awaitLoad();
      processes.get("ledger-1").destroyForcibly();
      processes.get("ledger-3").destroyForcibly();

      JsonNode result = trial.awaitResult(4);
      assertThat(result.get("reasons").toString()).contains("ledger_majority_lost");
      assertThat(result.has("counts") || result.has("loss_bounds")).isFalse();
    }
  }

  @Tag("extended")
  @Test
  void killedWorkerLeavesUncoveredWritesAndReturnsUnderNewClientIds() throws Exception {
    // The stall keeps the worker's last acks from the ledger.
    String steps =
        "[{action: link-stall, target: worker-1, peers: ledgers}, {action: wait, duration: 200ms}, {action: signal, signal: kill, target: worker-1}, {action: heal}]";
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "load.duration=15s",
            "fault.at=15s",
            "harness_faults=[{at: 2s, steps: " + steps + "}]")) {
      trial.process.waitUntil(() -> Files.exists(trial.outputDirectory.resolve("result.json")));

      JsonNode result = trial.readJson("result.json");
      assertThat(result.at("/counts/uncovered_present").asLong()).isPositive();
      assertThat(result.at("/counts/lost").asLong()).isZero();
      assertThat(result.at("/loss_bounds/upper")).isEqualTo(result.at("/counts/uncovered_absent"));
      assertThat(trial.readJson("recording/trial.json").get("seal").findValuesAsText("name"))
          .contains("release.worker-1.1", "worker-1.2");
      assertThat(Files.readString(trial.outputDirectory.resolve("recording/outcomes.csv")))
          .contains("\n21,1,");
    }
  }

  @Tag("extended")
  @Test
  void replacementControllerFinishesTheTrial() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory)) {
      trial.awaitLoad().get("controller").destroyForcibly();

      trial.awaitResult(0);
      assertThat(Files.readString(trial.outputDirectory.resolve("recording/events.csv")))
          .contains("controller_takeover");
    }
  }

  @Tag("extended")
  @Test
  void takeoverDuringTheFaultKeepsItsStepsAndCountsItsLoss() throws Exception {
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "replication.mode=async",
            "fault.type=split-brain",
            "harness_faults=[{steps: [{action: wait, duration: 1s}, {action: signal, signal: kill, target: controller}]}]")) {
      assertThat(trial.awaitResult(3).get("reasons").toString())
          .contains("fault_interrupted")
          .doesNotContain("fault_missed");
      assertThat(trial.readJson("result.json").at("/trial/fault_evidence/steps/0/action").asText())
          .isEqualTo("link-stall");
    }
  }

  @Tag("extended")
  @Test
  void interruptFinishesTheRoundAndLeavesNoProcess() throws Exception {
    try (RunningTrial trial =
        new RunningTrial(directory, "fault.type=pause", "load.duration=10m")) {
      Collection<ProcessHandle> processes = trial.awaitLoad().values();
      trial.process.awaitStderr("fault step");
      trial.process.interruptGroup();

      assertThat(trial.awaitResult(5).at("/rounds/0/verdict").asText()).isEqualTo("zero_loss");
      assertThat(processes).noneMatch(ProcessHandle::isAlive);
    }
  }
}
