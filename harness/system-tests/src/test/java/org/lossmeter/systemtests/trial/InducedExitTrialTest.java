package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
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
