package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.systemtests.LossmeterProcess;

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

  @Tag("extended")
  @Test
  void invalidTrialKeepsTheLossOfWorkersThatDiedBeforeTheRead() throws Exception {
    try (RunningTrial trial =
        startTrial(
            "load.workers=1",
            "harness_faults=[{at: fault, steps: [{action: signal, signal: kill, target: worker-1}]}]")) {
      Map<String, ProcessHandle> processes = awaitSecondRound(trial);
      processes.get("ledger-1").destroyForcibly();
      processes.get("ledger-2").destroyForcibly();

      JsonNode result = trial.awaitResult(4);
      long lostCount = result.at("/round_loss/lower").asLong();
      assertThat(lostCount).isPositive();
      assertThat(result.at("/round_findings/0/lost_writes"))
          .as("the writes of the first clients")
          .isNotEmpty()
          .allMatch(range -> range.get("client_id").asInt() <= 20);
      assertThat(
              new LossmeterProcess(directory, "writes", trial.outputDirectory.toString())
                  .awaitExit(4)
                  .readStdout()
                  .lines()
                  .count())
          .isEqualTo(1 + lostCount);
    }
  }

  @Tag("extended")
  @Test
  void sentWritesIncludeThoseOfWorkersThatDiedWithTheController() throws Exception {
    try (RunningTrial trial = startTrial()) {
      awaitSecondRound(trial)
          .forEach(
              (name, process) -> {
                if (name.equals("controller") || name.startsWith("worker")) {
                  process.destroyForcibly();
                }
              });

      JsonNode result = trial.awaitResult(3);
      assertThat(result.at("/trial/observations/total_load/sent"))
          .isEqualTo(result.at("/counts/issued"));
    }
  }

  private RunningTrial startTrial(String... overrides) throws IOException {
    Stream<String> settings =
        Stream.of(
            "replication.mode=async",
            "failover.detection_timeout=1s",
            "fault.type=replica-lag",
            "fault.duration=500ms",
            "fault.varied=false",
            "fault.at=1s",
            "fault.count=3");
    return new RunningTrial(
        directory, Stream.concat(settings, Stream.of(overrides)).toArray(String[]::new));
  }

  private static Map<String, ProcessHandle> awaitSecondRound(RunningTrial trial) throws Exception {
    Map<String, ProcessHandle> processes = trial.awaitLoad();
    trial.process.awaitStderr("round 2 of 3");
    return processes;
  }
}
