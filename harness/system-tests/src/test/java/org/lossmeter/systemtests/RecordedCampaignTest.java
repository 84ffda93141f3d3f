package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.report.Verification;
import org.lossmeter.result.Counts;

/**
 * Opens a real campaign that version 0.1.0 recorded from the fixture's {@code campaign.yaml}: a
 * loss, a zero loss, and a MariaDB trial and its rerun with writes only in the binary log. Users
 * archive campaigns, so the fixture must never be regenerated.
 */
class RecordedCampaignTest {
  static final Path FIXTURE = Path.of("src/test/resources/format-1-campaign").toAbsolutePath();
  static final String LOG_ONLY = "trials/0003-unsynced-mariadb-all-crash-attempt-1-54e16b75";
  private static final String LOSS = "trials/0001-async-replica-lag-attempt-1-36b860da";

  @TempDir Path directory;

  @BeforeEach
  void copyFixture() throws IOException {
    PathUtils.copyDirectory(FIXTURE, directory);
  }

  @Test
  void verifyPassesAndNamesLogOnlyWritesAsCorrections() throws IOException {
    assertThat(runCommand(0, "verify", ".").lines())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("Verified 4 recordings"),
            line -> assertThat(line).contains("0002-safe", "is inconclusive", "(stored: zero_loss"),
            line ->
                assertThat(line).contains("Correction: " + LOG_ONLY, "counting rule", "0 to 622"),
            line -> assertThat(line).contains("attempt-2", "counting rule", "0 to 795"));
  }

  @Test
  void reportKeepsCountsOfTrialsWithoutLogOnlyWrites() throws IOException {
    JsonNode published = Json.getMapper().readTree(FIXTURE.resolve("campaign.json").toFile());
    JsonNode current = Json.getMapper().readTree(runCommand(5, "report", ".", "--format", "json"));

    for (int trialIndex = 0; trialIndex < 2; trialIndex++) {
      String attempt = "/trials/" + trialIndex + "/attempts/0/";

      assertThat(Json.getMapper().treeToValue(current.at(attempt + "counts"), Counts.class))
          .isEqualTo(
              Json.getMapper().treeToValue(published.requiredAt(attempt + "counts"), Counts.class));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"report.md", "report.json"})
  void reportReplacesOnlyAnEarlierReport(String fileName) throws IOException {
    Path ownFile = Files.createDirectory(directory.resolve("notes")).resolve(fileName);
    Files.writeString(ownFile, "{\"author\": \"user\"}");

    runCommand(2, "report", ".", "--output", "notes");
    assertThat(ownFile).hasContent("{\"author\": \"user\"}");

    Files.delete(ownFile);
    runCommand(5, "report", ".", "--output", "notes");
    runCommand(5, "report", ".", "--output", "notes", "--bound", "42%");
    assertThat(directory.resolve("notes/report.json")).content().contains("\"target_bound\": 0.42");
  }

  @Test
  void rerunCommandOutsideACheckoutNamesTheInstalledLauncher() throws IOException {
    assertThat(runCommand(3, "analyze", LOSS))
        .contains(" lossmeter trial --set")
        .doesNotContain("./lossmeter");
  }

  @Test
  void analyzeWidensBoundsByAcknowledgedLogOnlyWrites() throws IOException {
    assertThat(runCommand(5, "analyze", LOG_ONLY))
        .contains("Loss bounds: 0 to 622.", "622 acknowledged writes only in its log", "format 1")
        .doesNotContain("exact");
  }

  @ParameterizedTest
  @CsvSource({"log_only,625", "indeterminate,670"})
  void writesListsLogOnlyWrites(String selection, int expectedCount) throws IOException {
    assertThat(runCommand(0, "writes", LOG_ONLY, "--class", selection).lines().skip(1))
        .hasSize(expectedCount)
        .filteredOn(line -> line.contains(",acknowledged,"))
        .hasSize(622);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        LOSS + "|\"loss\"|\"zero_loss\"",
        LOSS + "|\"lost\": 1970|\"lost\": 1969",
        LOSS + "|\"first_offset\": -930|\"first_offset\": -929",
        LOSS + "|\"mode\": \"async\"|\"mode\": \"sync\"",
        LOSS + "|\"clients\": [|\"clients\": ",
        LOG_ONLY + "|\"anomaly\"|\"under_load\"",
        LOG_ONLY + "|\"last_sequence\": 2553|\"last_sequence\": 2552"
      })
  void verifyDetectsAlteredResult(String attempt, String original, String replacement)
      throws IOException {
    Path file = directory.resolve(attempt).resolve("result.json");
    Files.writeString(file, Files.readString(file).replace(original, replacement));

    assertThat(Verification.verifyTrial(directory.resolve(attempt)).problems())
        .containsExactly("result.json differs from the result that the recording gives");
  }

  private String runCommand(int expectedExitCode, String... arguments) throws IOException {
    return new LossmeterProcess(directory, arguments).awaitExit(expectedExitCode).readStdout();
  }
}
