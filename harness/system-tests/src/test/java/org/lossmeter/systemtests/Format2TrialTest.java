package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.report.Verification;

/** Opens trials with rounds that the release of format 2 recorded. */
class Format2TrialTest {
  static final Path FIXTURES = Path.of("src/test/resources/format-2-trials").toAbsolutePath();

  @TempDir Path directory;

  @Test
  void verifyNamesTheRuleThatWithdrawsZeroLoss() throws IOException {
    assertThat(runCommand(0, "verify", "no-load-at-fault"))
        .contains(
            "clients must reach the primary",
            "round 2 is inconclusive [under_load] with bounds 0 to 0 (published: zero_loss with bounds 0 to 0)");
    runCommand(5, "analyze", "no-load-at-fault");
  }

  @Test
  void intermediateReadsAllowNoOtherClassification() throws IOException {
    assertThat(runCommand(0, "verify", "intermediate-reads")).contains("the counts are unchanged");
    PathUtils.copyDirectory(FIXTURES.resolve("intermediate-reads"), directory);
    Path file = directory.resolve("result.json");
    ObjectNode result = (ObjectNode) Json.getMapper().readTree(file.toFile());
    Files.write(file, Json.toIndentedBytes(result.put("new_primary", "database-9")));

    assertThat(Verification.verifyTrial(directory).problems()).hasSize(1);
  }

  @Test
  void commandsGiveThePublishedLoss() throws IOException {
    assertThat(runCommand(0, "verify", "unread-primary")).contains("Verified 1 recording");
    assertThat(runCommand(3, "analyze", "unread-primary")).contains("312");
    assertThat(runCommand(0, "writes", "unread-primary")).hasLineCount(1 + 312);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "|verdict|\"zero_loss\"",
        "|reasons|[\"anomaly\"]",
        "|reasons|[\"unknown\"]",
        "|rounds|[]",
        "/counts|lost|0",
        "/loss_bounds|lower|0",
        "/loss_bounds|upper|313",
        "/rounds/1|verdict|\"zero_loss\"",
        "/rounds/1/counts|present|0",
        "/loss_windows/0|lost|0",
        "/clients/0|client_id|9",
        "/trial|seed|2"
      })
  void verifyDetectsAnAlteredResult(String pointer, String property, String json)
      throws IOException {
    PathUtils.copyDirectory(FIXTURES.resolve("unread-primary"), directory);
    Path file = directory.resolve("result.json");
    JsonNode result = Json.getMapper().readTree(file.toFile());
    ((ObjectNode) result.at(Objects.toString(pointer, "")))
        .set(property, Json.getMapper().readTree(json));
    Files.write(file, Json.toIndentedBytes(result));

    assertThat(Verification.verifyTrial(directory).problems())
        .singleElement()
        .asString()
        .contains("result.json differs");
  }

  private String runCommand(int expectedExitCode, String command, String fixture)
      throws IOException {
    return new LossmeterProcess(directory, command, FIXTURES.resolve(fixture).toString())
        .awaitExit(expectedExitCode)
        .readStdout();
  }
}
