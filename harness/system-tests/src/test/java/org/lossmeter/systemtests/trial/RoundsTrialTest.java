package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoundsTrialTest {
  @TempDir Path directory;

  @Test
  void successorControllerKeepsTheLossOfEachRound() throws Exception {
    try (RunningTrial trial = startTrial()) {
      awaitSecondRound(trial).get("controller").destroyForcibly();

      JsonNode result = trial.awaitResult(3);

      assertThat(result.get("rounds")).hasSize(3);
      assertThat(result.at("/rounds/0/counts/lost").asLong()).isPositive();
      assertThat(result.at("/rounds/2/counts/lost").asLong()).isPositive();
      assertThat(result.get("anomalies")).isEmpty();
      assertThat(result.at("/trial/seal").findValuesAsText("name")).contains("rows.1", "rows.2");
    }
  }

  @Test
  void invalidTrialKeepsTheLossThatARoundFound() throws Exception {
    try (RunningTrial trial = startTrial()) {
      Map<String, ProcessHandle> processes = awaitSecondRound(trial);
      processes.get("ledger-1").destroyForcibly();
      processes.get("ledger-2").destroyForcibly();

      assertThat(trial.awaitResult(4).at("/round_loss/lower").asLong()).isPositive();
    }
  }

  private RunningTrial startTrial() throws IOException {
    return new RunningTrial(
        directory,
        "replication.mode=async",
        "failover.detection_timeout=1s",
        "fault.type=replica-lag",
        "fault.duration=500ms",
        "fault.varied=false",
        "fault.at=1s",
        "fault.count=3");
  }

  private static Map<String, ProcessHandle> awaitSecondRound(RunningTrial trial) throws Exception {
    Map<String, ProcessHandle> processes = trial.awaitLoad();
    trial.process.awaitStderr("round 2 of 3");
    return processes;
  }
}
