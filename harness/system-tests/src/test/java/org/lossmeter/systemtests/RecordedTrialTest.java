package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Outcome;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;

/**
 * Runs the offline commands on a format-1 recording of a real trial: async replication,
 * replica-lag, 4 clients. Users archive recordings, so the fixture's recording must never be
 * regenerated.
 */
class RecordedTrialTest {
  static final Path FIXTURE = Path.of("src/test/resources/format-1").toAbsolutePath();

  private static final String TRIAL = "night/trials/first";

  @TempDir Path directory;

  @BeforeEach
  void copyFixtureIntoCampaign() throws IOException {
    Path trialDirectory = directory.resolve(TRIAL);
    Files.createDirectories(trialDirectory.getParent());
    try (Stream<Path> paths = Files.walk(FIXTURE)) {
      for (Path path : paths.toList()) {
        Files.copy(path, trialDirectory.resolve(FIXTURE.relativize(path)));
      }
    }
    Path campaignDirectory = directory.resolve("night");
    AttemptSummary attempt = AttemptReader.readSummary(campaignDirectory, trialDirectory);
    JsonNode settings = TrialAnalyzer.analyze(FIXTURE.resolve("recording")).trial().settings();
    TrialSummary trial =
        new TrialSummary(
            "night",
            "first",
            "async",
            "replica-lag",
            Expectation.ZERO_LOSS,
            attempt.settingsDigest(),
            attempt.buildVersion(),
            List.of(attempt));
    CampaignFiles.writeJson(
        campaignDirectory,
        CampaignResult.of(
            List.of(new CampaignInfo("night", "2027-01-08T00:00:00Z")),
            Map.of(attempt.settingsDigest(), settings),
            List.of(trial)));
  }

  @Test
  void analyzeReproducesArchivedResultAndOnlyAddsToIt() throws IOException {
    String stdout = runCommand(3, "analyze", TRIAL, "--format", "json").readStdout();
    ObjectNode result = (ObjectNode) Json.getMapper().readTree(stdout);

    assertThat(Json.toIndentedBytes(result)).asString(StandardCharsets.UTF_8).isEqualTo(stdout);
    assertThat(result.remove("rounds"))
        .map(round -> ((ObjectNode) round).retain("verdict", "reasons", "counts", "loss_bounds"))
        .containsExactly(result.deepCopy().retain("verdict", "reasons", "counts", "loss_bounds"));
    for (JsonNode window : result.get("loss_windows")) {
      assertThat(((ObjectNode) window).remove("round").asInt()).isOne();
    }
    for (JsonNode counts : result.findValues("counts")) {
      for (Outcome outcome : Outcome.values()) {
        assertThat(((ObjectNode) counts).remove(outcome.getLabel() + "_log_only").asLong())
            .isZero();
      }
    }
    result.remove("diagnosis");
    assertThat(result.remove("legacy").get("stored_result").asText()).isEqualTo("matches");
    assertThat(FIXTURE.resolve("result.json")).hasBinaryContent(Json.toIndentedBytes(result));
  }

  @Test
  void writesListsEveryLostIdentity() throws IOException {
    assertThat(runCommand(0, "writes", TRIAL, "--class", "lost").readStdout())
        .hasLineCount(1 + 1_931)
        .startsWith("client_id,sequence,offset,outcome,node\n1,2054,-811,acknowledged,database-1\n")
        .endsWith("\n4,962,2,acknowledged,database-1\n");
  }

  @Test
  void reportCountsRepeatedCampaignOnceAndWritesEveryFormat() throws IOException {
    assertThat(
            runCommand(3, "report", "night", "night", "--bound", "5%", "--output", "summary")
                .readStdout())
        .contains("1,931 lost in 1 of 1 failover", "(5%)");
    assertThat(directory.resolve("summary").toFile().list())
        .containsExactlyInAnyOrder(
            "report.txt", "report.json", "report.html", "report.md", "report.csv", "junit.xml");
  }

  @Test
  void everyCommandRefusesDamagedRecording() throws IOException {
    assertThat(runCommand(0, "verify", "night").readStdout()).startsWith("Verified 1 recording");

    Files.writeString(
        directory.resolve(TRIAL + "/recording/state.csv"),
        "1,2054,2873\n",
        StandardOpenOption.APPEND);

    assertThat(runCommand(4, "analyze", TRIAL).readStdout())
        .contains("recording_damaged")
        .doesNotContain("Lost");
    assertThat(runCommand(4, "writes", TRIAL).readStdout()).isEmpty();
    assertThat(runCommand(4, "verify", TRIAL).readStderr()).contains("state.csv");
    assertThat(runCommand(4, "report", "night").readStdout()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "analyze missing,is not a directory",
    "writes night,is a campaign",
    "report night/trials,has no campaign.json",
    "report night --bound 0.01,such as 1%",
    "report night --output night,holds files other than"
  })
  void namesCauseOfUsageError(String arguments, String expectedMessage) throws IOException {
    assertThat(runCommand(2, arguments.split(" ")).readStderr()).contains(expectedMessage);
  }

  private LossmeterProcess runCommand(int expectedExitCode, String... arguments)
      throws IOException {
    return new LossmeterProcess(directory, arguments).awaitExit(expectedExitCode);
  }
}
