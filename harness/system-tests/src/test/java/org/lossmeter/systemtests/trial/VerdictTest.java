package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.lossmeter.systemtests.LossmeterProcess;

class VerdictTest {
  @TempDir Path directory;

  @Tag("extended")
  @ParameterizedTest
  @FieldSource("org.lossmeter.settings.reader.FaultReader#PRESETS")
  void safeSemiSyncLosesNothing(String fault) throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "fault.type=" + fault)) {
      JsonNode counts = trial.awaitResult(0).get("counts");
      assertThat(counts.get("acknowledged_present").asLong()).isGreaterThan(4_000);
      assertThat(counts.get("uncovered_present").asLong()).isZero();
    }
  }

  @Tag("extended")
  @ParameterizedTest
  @CsvSource({
    "split-brain, replication.fallback_timeout=10s",
    "cluster-power-cut, replication={ack_point: receive; fsync_interval: 1m}",
    "apply-lag, failover.promotion=most-applied",
    "apply-lag, failover.apply_backlog=false",
    "double-failure, failover.require_quorum=false",
  })
  void faultExposesUnsafeSetting(String fault, String setting) throws Exception {
    try (RunningTrial trial =
        new RunningTrial(directory, "fault.type=" + fault, setting.replace(';', ','))) {
      JsonNode bounds = trial.awaitResult(3).get("loss_bounds");
      assertThat(bounds.get("lower").asLong()).isPositive().isEqualTo(bounds.get("upper").asLong());
    }
  }

  @Test
  void analyzeReproducesAMovedResultAndRefusesDamage() throws Exception {
    try (RunningTrial trial =
        new RunningTrial(directory, "fault.type=replica-lag", "replication.mode=async")) {
      long lostCount = trial.awaitResult(3).at("/counts/lost").asLong();
      Path moved = Files.move(trial.outputDirectory, directory.resolve("moved copy"));

      assertThat(runCommand(3, "analyze", "moved copy", "--format", "json"))
          .isEqualTo(Files.readString(moved.resolve("result.json")));
      assertThat(runCommand(0, "writes", "moved copy", "--class", "lost").lines().count())
          .isEqualTo(lostCount + 1);

      Files.writeString(
          moved.resolve("recording/state.csv"), "client_id,first_sequence,last_sequence\n");
      assertThat(runCommand(4, "analyze", "moved copy", "--format", "json"))
          .contains("recording_damaged")
          .doesNotContain("counts");
    }
  }

  @Tag("extended")
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "no_failover | fault.type=none",
        "fault_missed | fault.steps=[{action: signal, signal: kill, target: primary}, {name: fault, action: signal, signal: kill, target: primary}]",
        "under_load | harness_faults=[{at: 3s, steps: [{action: signal, signal: stop, target: clients, duration: 1500ms}]}]",
      })
  void weakEvidenceIsInconclusive(String expectedReason, String setting) throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, setting)) {
      assertThat(trial.awaitResult(5).get("reasons").toString()).contains(expectedReason);
    }
  }

  @Tag("extended")
  @Test
  void stepThatMissesOneOfTwoTargetsIsInconclusive() throws Exception {
    // The primary is dead, so only the failover manager receives SIGCONT.
    String steps =
        "fault.steps=[{name: fault, action: signal, signal: kill, target: primary},"
            + " {action: signal, signal: cont, targets: [primary, failover-manager]}]";
    try (RunningTrial trial = new RunningTrial(directory, steps)) {
      assertThat(trial.awaitResult(5).get("reason_details").toString())
          .contains(
              "processes affected: 1, none for "
                  + trial
                      .readJson("result.json")
                      .at("/trial/fault_evidence/steps/0/targets/0")
                      .asText());
    }
  }

  private String runCommand(int expectedExitCode, String... arguments) throws IOException {
    return new LossmeterProcess(directory, arguments).awaitExit(expectedExitCode).readStdout();
  }
}
