package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.process.Commands;
import org.lossmeter.recording.Invalidity;

/** Processes that cannot run end a trial with their cause, and leave no data behind. */
@Tag("extended")
class ProcessFailureTest {
  @TempDir Path directory;

  @Tag("postgresql")
  @Test
  void serverThatDiesAtStartEndsTheTrialWithItsMessage() throws IOException {
    AdapterContractTest.assumeInstalled("postgresql");
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "database.type=postgresql",
            "database.settings.superuser_reserved_connections=1000")) {
      trial.awaitResult(4);

      assertThat(trial.process.readStdout())
          .contains("exited with code 1", "superuser_reserved_connections", "must be less than");
      assertThat(trial.process.readStderr()).doesNotContain("timed out");
      assertThat(readInvalidity(trial).beforeFault()).isTrue();
    }
  }

  @Test
  void crashLoopEndsTheTrialWithItsCause() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "load.duration=200s", "fault.at=190s")) {
      trial.awaitLoad();
      Set<Long> signalledPids = new HashSet<>();
      trial.process.waitUntil(
          () -> {
            for (JsonNode entry : trial.readJson("processes.json").get("processes")) {
              if (entry.get("name").asText().equals("controller")
                  && entry.get("running").asBoolean()
                  && signalledPids.add(entry.get("pid").asLong())) {
                sendSignal("ALRM", entry.get("pid").asLong());
              }
            }
            return Files.exists(trial.outputDirectory.resolve("result.json"));
          });
      trial.awaitResult(4);

      assertThat(trial.process.readStdout())
          .contains("crash loop", "controller exited with code 142");
      assertThat(readInvalidity(trial).cause()).isNull();
    }
  }

  @Test
  void terminationAfterTheFaultBeganFinishesTheRound() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "load.duration=200s")) {
      ProcessHandle primary = trial.awaitLoad().get("database-1");
      trial.process.waitUntil(() -> !primary.isAlive());
      trial.process.getHandle().destroy();
      JsonNode result = trial.awaitResult(5);

      assertThat(result.get("reasons"))
          .extracting(JsonNode::asText)
          .containsExactly("fault_interrupted");
      assertThat(result.at("/counts/present").asLong()).isPositive();
    }
  }

  @Test
  void lossOfTheAgentAfterTheFaultBeganIsNotRecordedAsBeforeIt() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "load.duration=200s")) {
      ProcessHandle primary = trial.awaitLoad().get("database-1");
      ProcessHandle agent = primary.parent().orElseThrow();
      trial.process.waitUntil(() -> !primary.isAlive());
      agent.destroyForcibly();
      trial.awaitResult(4);

      assertThat(readInvalidity(trial).beforeFault()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationWhileTheLocalAgentIsStoppedLeavesNoData(boolean agentLost) throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "load.duration=200s", "fault.at=190s")) {
      sendSignal("STOP", trial.awaitLoad().get("controller").parent().orElseThrow().pid());
      if (agentLost) {
        trial.process.awaitStderr("is lost");
      }
      trial.process.getHandle().destroy();
      trial.awaitResult(4);

      assertThat(trial.outputDirectory.resolve("data")).doesNotExist();
    }
  }

  /** The controller of a degraded trial commits before the coordinator can stop the attempt. */
  @Test
  void terminationBeforeTheFaultIsInvalidEvenIfTheControllerCommitsFirst() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "load.duration=200s", "fault.at=190s")) {
      ProcessHandle replica = trial.awaitLoad().get("database-2");
      long coordinatorPid = trial.process.getHandle().pid();
      Path attemptDirectory =
          trial.outputDirectory.resolve("data/attempts").toFile().listFiles()[0].toPath();
      sendSignal("STOP", coordinatorPid);
      sendSignal("TERM", coordinatorPid);
      replica.destroyForcibly();
      trial.process.waitUntil(() -> Files.exists(attemptDirectory.resolve("recording")));
      sendSignal("CONT", coordinatorPid);
      trial.awaitResult(4);

      assertThat(readInvalidity(trial).cause()).isEqualTo(Invalidity.Cause.INTERRUPTED);
      assertThat(readInvalidity(trial).beforeFault()).isTrue();
      assertThat(trial.outputDirectory.resolve("data")).doesNotExist();
    }
  }

  private static Invalidity readInvalidity(RunningTrial trial) throws IOException {
    return Json.getMapper()
        .treeToValue(trial.readJson("result.json").at("/trial/invalidity"), Invalidity.class);
  }

  static void sendSignal(String signal, long pid) throws IOException {
    Commands.runCommand(List.of("sh", "-c", "kill -s " + signal + " " + pid), Map.of());
  }
}
