package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exits that a built-in node performs itself because of a step or the restore. */
@Tag("extended")
class InducedExitTrialTest {
  private static final String CORRUPTION_STEPS =
      "{name: fault, action: power-cut, target: primary},"
          + " {action: wipe, wipe: corrupt, target: primary}";

  @TempDir Path directory;

  @Test
  void fullDiskOfThePrimaryLosesNothing() throws Exception {
    JsonNode result = runTrial(0, 1, "{name: fault, action: disk-full, target: primary}");

    assertThat(result.get("verdict").asText()).isEqualTo("zero_loss");
  }

  @Test
  void failedStartInTheRestoreLeavesTheNextRoundConclusive() throws Exception {
    JsonNode result = runTrial(0, 2, CORRUPTION_STEPS);

    assertThat(result.get("rounds"))
        .extracting(round -> round.get("verdict").asText())
        .containsExactly("zero_loss", "zero_loss");
  }

  @Test
  void failedRestartOnACorruptDiskIsAMissedStep() throws Exception {
    JsonNode result = runTrial(5, 1, CORRUPTION_STEPS + ", {action: restart, target: primary}");

    assertThat(result.get("reasons")).extracting(JsonNode::asText).containsExactly("fault_missed");
  }

  @Test
  void killOfANodeThatTheRestoreStartsIsNoDamage() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "fault.varied=false", "fault.count=2")) {
      ProcessHandle primary = trial.awaitLoad().get("database-1");
      ProcessHandle agent = primary.parent().orElseThrow();
      List<ProcessHandle> firstChildren = agent.children().toList();
      Optional<ProcessHandle> restarted = Optional.empty();
      // processes.json is rewritten too rarely to show a node before it is ready.
      while (restarted.isEmpty() && agent.isAlive()) {
        Thread.sleep(5);
        restarted =
            agent
                .children()
                .filter(child -> !firstChildren.contains(child) && isDatabaseNode(child))
                .findFirst();
      }
      assertThat(restarted.orElseThrow().destroyForcibly()).isTrue();

      JsonNode result = trial.awaitResult(5);

      assertThat(result.get("reasons"))
          .extracting(JsonNode::asText)
          .containsExactly("unplanned_database_fault");
      assertThat(result.at("/rounds/0/verdict").asText()).isEqualTo("zero_loss");
      assertThat(result.at("/trial/observations/rounds/0/restore").findValuesAsText("kind"))
          .doesNotContain("unreadable", "rebuilt");
    }
  }

  private static boolean isDatabaseNode(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"))
          .contains("DatabaseNodeMain");
    } catch (IOException exited) {
      return false;
    }
  }

  private JsonNode runTrial(int expectedExitCode, int roundCount, String steps) throws Exception {
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "fault.varied=false",
            "fault.count=" + roundCount,
            "fault.steps=[" + steps + "]")) {
      return trial.awaitResult(expectedExitCode);
    }
  }
}
