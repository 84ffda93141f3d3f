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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
      ProcessHandle agent = trial.awaitLoad().get("database-1").parent().orElseThrow();

      assertThat(awaitNewDatabaseNode(agent).destroyForcibly()).isTrue();

      assertUnplannedWithoutDamage(trial.awaitResult(5));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedStartIsDamageOnlyIfItRepeats(boolean repeats) throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "fault.varied=false", "fault.count=2")) {
      ProcessHandle primary = trial.awaitLoad().get("database-1");
      ProcessHandle agent = primary.parent().orElseThrow();
      Path termFile =
          trial
              .readJson("processes.json")
              .get("processes")
              .valueStream()
              .filter(entry -> entry.get("name").asText().equals("database-1"))
              .map(entry -> Path.of(entry.get("data_directory").asText(), "term"))
              .findFirst()
              .orElseThrow();
      awaitExit(primary);
      byte[] term = Files.readAllBytes(termFile);
      Files.writeString(termFile, "x".repeat(term.length));
      awaitExit(awaitNewDatabaseNode(agent));

      if (repeats) {
        assertThat(trial.awaitResult(5).get("anomalies").findValuesAsText("kind"))
            .containsExactly("damaged_node");
      } else {
        Files.write(termFile, term);
        assertUnplannedWithoutDamage(trial.awaitResult(5));
      }
    }
  }

  private static void assertUnplannedWithoutDamage(JsonNode result) {
    assertThat(result.get("reasons"))
        .extracting(JsonNode::asText)
        .containsExactly("unplanned_database_fault");
    assertThat(result.at("/rounds/0/verdict").asText()).isEqualTo("zero_loss");
    assertThat(result.at("/trial/observations/rounds/0/restore").findValuesAsText("kind"))
        .doesNotContain("unreadable", "rebuilt");
  }

  /** {@code onExit} polls another parent's child too rarely. */
  private static void awaitExit(ProcessHandle process) throws InterruptedException {
    while (process.isAlive()) {
      Thread.sleep(5);
    }
  }

  /** processes.json is rewritten too rarely to show a node before it is ready. */
  private static ProcessHandle awaitNewDatabaseNode(ProcessHandle agent)
      throws InterruptedException {
    List<ProcessHandle> firstChildren = agent.children().toList();
    Optional<ProcessHandle> node = Optional.empty();
    while (node.isEmpty() && agent.isAlive()) {
      Thread.sleep(5);
      node =
          agent
              .children()
              .filter(child -> !firstChildren.contains(child) && isDatabaseNode(child))
              .findFirst();
    }
    return node.orElseThrow();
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
