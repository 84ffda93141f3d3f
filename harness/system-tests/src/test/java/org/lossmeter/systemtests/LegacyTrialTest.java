package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.Verification;
import org.lossmeter.report.html.HtmlRenderer;

/** Imports the trials that formats 1 to 7 recorded. The fixtures must never be regenerated. */
class LegacyTrialTest {
  static final Path FIXTURES = Path.of("src/test/resources").toAbsolutePath();

  private static final String CLEAN_7 =
      "format-7-campaign/trials/0001-safe-replica-lag-attempt-1-4379733a";
  private static final String CLEAN_6 =
      "format-6-campaign/trials/0001-safe-replica-lag-attempt-1-e2792267";
  private static final String LOSS_7 =
      "format-7-campaign/trials/0002-async-replica-lag-attempt-1-fcc52f18";
  private static final String UNREAD_2 = "format-2-trials/unread-primary";
  private static final String READS_2 = "format-2-trials/intermediate-reads";
  private static final String DEPOSED_3 = "format-3-corrected/deposed-primary-read";
  private static final String REPEATED_3 = "format-3-corrected/repeated-findings";
  private static final String STOPPED_3 = "format-3-corrected/stopped-clients";

  @TempDir Path directory;

  /** The table holds what {@code analyze} of version 0.3.0 printed for each recording. */
  @ParameterizedTest
  @CsvFileSource(resources = "/counts-of-0.3.0.csv", numLinesToSkip = 1)
  void verifiesAndCountsAsVersion030(String fixture, String verdict, long lostCount, String digest)
      throws IOException {
    Path trial = FIXTURES.resolve(fixture);
    boolean withdrawn = verdict.equals("zero_loss") && !fixture.startsWith("format-7");

    JsonNode result = analyzeTrial(trial);

    assertThat(Verification.verifyTrial(trial).problems()).isEmpty();
    assertThat(result.get("verdict").asText()).isEqualTo(withdrawn ? "inconclusive" : verdict);
    assertThat(
            result.at(result.has("counts") ? "/loss_bounds/lower" : "/round_loss/lower").asLong())
        .isEqualTo(lostCount);
    assertThat(computeCountDigest(result)).isEqualTo(digest);
    assertThat(result.get("trial")).isEqualTo(readJson(trial.resolve("recording/trial.json")));
    assertThat(HtmlRenderer.renderTrial(trial, TrialAnalyzer.analyze(trial.resolve("recording"))))
        .contains("Recording format " + fixture.charAt("format-".length()));
  }

  @ParameterizedTest
  @ValueSource(strings = {CLEAN_7, LOSS_7})
  void format7KeepsItsWholeStoredResult(String fixture) throws IOException {
    ObjectNode result = analyzeTrial(FIXTURES.resolve(fixture));

    assertThat(result.remove("legacy").get("judged_by").asText()).isEqualTo("0.3.0");
    assertThat(result).isEqualTo(readJson(FIXTURES.resolve(fixture).resolve("result.json")));
  }

  @Test
  void commandsLabelTheVerdictOfFormat7() throws IOException {
    assertThat(runCommand(0, "analyze", CLEAN_7))
        .contains("Verdict: zero_loss", "those of lossmeter 0.3.0");
    assertThat(runCommand(0, "writes", LOSS_7)).hasLineCount(1 + 1_094);
    assertThat(runCommand(4, "writes", "format-7-invalid")).hasLineCount(1 + 381);
  }

  @Test
  void earlierZeroLossIsOnlyHistory() throws IOException {
    assertThat(runCommand(5, "analyze", CLEAN_6))
        .contains("legacy_format", "The stored result was zero_loss with bounds 0 to 0.")
        .doesNotContain("exact");
    assertThat(analyzeTrial(FIXTURES.resolve(CLEAN_6)).findValuesAsText("verdict"))
        .containsOnly("inconclusive");
  }

  @Test
  void upperBoundIsTheLargerOfTheStoredAndTheRecountedOne() throws IOException {
    assertThat(runCommand(0, "verify", DEPOSED_3))
        .contains(
            "corrected counting rule; the trial is loss with bounds 1,648 to 2,826 (stored: loss with bounds 2,826");
  }

  @Test
  void writeThatSeveralStoredRoundsListCountsOnce() throws IOException {
    assertThat(runCommand(0, "verify", REPEATED_3))
        .contains("is invalid with bounds 12,260 to", "(stored: invalid with bounds 20,279 to");
    assertThat(runCommand(4, "writes", REPEATED_3).lines()).hasSize(1 + 12_260);
  }

  @ParameterizedTest
  @CsvSource({CLEAN_7 + ",inconclusive", LOSS_7 + ",loss"})
  void recordingWithoutItsResultIsRecountedAndNeverClean(String fixture, String expectedVerdict)
      throws IOException {
    JsonNode stored = copyTrial(fixture);
    Files.delete(directory.resolve("result.json"));

    JsonNode result = analyzeTrial(directory);

    assertThat(result.get("verdict").asText()).isEqualTo(expectedVerdict);
    assertThat(computeCountDigest(result)).isEqualTo(computeCountDigest(stored));
    assertThat(Verification.verifyTrial(directory).problems())
        .containsExactly("result.json is missing");
  }

  @ParameterizedTest
  @ValueSource(strings = {DEPOSED_3, LOSS_7})
  void recountOverridesALossThatWasRemovedConsistently(String fixture) throws IOException {
    ObjectNode result = copyTrial(fixture);
    for (JsonNode counts : result.findValues("counts")) {
      long lostCount = counts.get("lost").asLong();
      for (String name : List.of("present", "acknowledged_present")) {
        ((ObjectNode) counts).put(name, counts.get(name).asLong() + lostCount);
      }
      ((ObjectNode) counts).put("lost", 0);
    }
    for (JsonNode conclusion :
        Stream.concat(Stream.of(result), result.get("rounds").valueStream()).toList()) {
      ((ObjectNode) conclusion).put("verdict", "zero_loss").putArray("reasons");
      ((ObjectNode) conclusion).putArray("reason_details");
      ((ObjectNode) conclusion.get("loss_bounds")).put("lower", 0).put("upper", 0);
    }
    result.putArray("loss_windows");

    assertAlterationIsDetected(result);
    assertThat(analyzeTrial(directory).get("verdict").asText()).isEqualTo("loss");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "format-2-trials/intermediate-reads|/rounds/0|new_primary|\"database-9\"",
        UNREAD_2 + "||verdict|\"zero_loss\"",
        UNREAD_2 + "||reasons|[\"anomaly\"]",
        UNREAD_2 + "||reasons|[\"unknown\"]",
        UNREAD_2 + "||rounds|[]",
        UNREAD_2 + "|/counts|lost|0",
        UNREAD_2 + "|/loss_bounds|lower|0",
        UNREAD_2 + "|/loss_bounds|upper|313",
        UNREAD_2 + "|/rounds/1|verdict|\"zero_loss\"",
        UNREAD_2 + "|/rounds/1/counts|present|0",
        UNREAD_2 + "|/loss_windows/0|lost|0",
        UNREAD_2 + "|/clients/0|client_id|9",
        UNREAD_2 + "|/trial|seed|2",
        DEPOSED_3 + "||verdict|\"zero_loss\"",
        DEPOSED_3 + "||rounds|[]",
        DEPOSED_3 + "|/counts|lost|0",
        DEPOSED_3 + "|/loss_bounds|lower|0",
        DEPOSED_3 + "|/loss_bounds|upper|1000000",
        DEPOSED_3 + "|/rounds/0|verdict|\"zero_loss\"",
        DEPOSED_3 + "|/loss_windows/0|lost|0",
        DEPOSED_3 + "|/clients/0|client_id|9",
        REPEATED_3 + "||verdict|\"zero_loss\"",
        REPEATED_3 + "||reasons|[\"no_primary\"]",
        REPEATED_3 + "|/round_loss|lower|0",
        REPEATED_3 + "|/round_findings/0|lost_writes|[]",
        STOPPED_3 + "||loss_bounds|null",
        STOPPED_3 + "|/trial|seed|2",
        LOSS_7 + "||verdict|\"zero_loss\"",
        LOSS_7 + "||verdict|null",
        LOSS_7 + "||reason_details|null",
        LOSS_7 + "||diagnosis|7",
        LOSS_7 + "|/loss_windows/0/ranges/0|first_offset|5",
        CLEAN_7 + "|/rounds/1|verdict|\"inconclusive\"",
        "format-7-invalid|/round_findings/0|lost_writes|[]",
        "format-7-invalid|/round_loss|lower|0"
      })
  void verifyDetectsAnAlteredResult(String fixture, String pointer, String property, String json)
      throws IOException {
    ObjectNode result = copyTrial(fixture);
    ((ObjectNode) result.at(Objects.toString(pointer, "")))
        .set(property, Json.getMapper().readTree(json));

    assertAlterationIsDetected(result);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        CLEAN_7 + "|rounds_failure|{\"kind\": \"restore\"}|1",
        CLEAN_7 + "|rounds_failure|{\"kind\": \"checkpoint\"}|0",
        READS_2 + "|early_end|\"the restore after round 1 failed: diverged\"|1",
        READS_2 + "|early_end|\"the coordinator ended the load early\"|0"
      })
  void recordedFailureIsUnresolvedWithoutAStoredReason(
      String fixture, String property, String json, int expectedCount) throws IOException {
    copyTrial(fixture);
    Path file = directory.resolve("recording/trial.json");
    String oldDigest = Sha256.computeHex(Files.readAllBytes(file));
    JsonNode trial = readJson(file);
    ((ObjectNode) trial.get("observations")).set(property, Json.getMapper().readTree(json));
    Files.write(file, Json.toBytes(trial));
    Path checksums = file.resolveSibling("SHA256SUMS");
    Files.writeString(
        checksums,
        Files.readString(checksums).replace(oldDigest, Sha256.computeHex(Json.toBytes(trial))));

    assertThat(AttemptReader.readSummary(directory, directory).evidence().rounds().unresolved())
        .isEqualTo(expectedCount);
  }

  private void assertAlterationIsDetected(JsonNode result) throws IOException {
    Files.write(directory.resolve("result.json"), Json.toIndentedBytes(result));

    assertThat(Verification.verifyTrial(directory).problems())
        .singleElement()
        .asString()
        .contains("result.json differs");
    assertThat(analyzeTrial(directory).findValuesAsText("verdict")).doesNotContain("zero_loss");
  }

  /** Hashes the counts, anomalies, loss windows and lost identities of {@code result}. */
  static String computeCountDigest(JsonNode result) {
    ArrayNode parts = Json.getMapper().createArrayNode();
    Stream.of("counts", "lost_by_node", "anomalies", "loss_windows", "clients")
        .forEach(name -> parts.add(result.get(name)));
    result.get("rounds").forEach(round -> parts.add(round.get("counts")));
    result.path("round_findings").forEach(round -> parts.add(round.get("lost_writes")));
    return Sha256.computeHex(Json.toBytes(parts));
  }

  static ObjectNode analyzeTrial(Path trial) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    TrialAnalyzer.analyze(trial.resolve("recording")).writeJson(output);
    return Json.fromBytes(output.toByteArray(), ObjectNode.class);
  }

  static ObjectNode readJson(Path file) throws IOException {
    return Json.fromBytes(Files.readAllBytes(file), ObjectNode.class);
  }

  /** Returns the stored result. */
  private ObjectNode copyTrial(String fixture) throws IOException {
    PathUtils.copyDirectory(FIXTURES.resolve(fixture), directory);
    return readJson(directory.resolve("result.json"));
  }

  private String runCommand(int expectedExitCode, String command, String fixture)
      throws IOException {
    return new LossmeterProcess(directory, command, FIXTURES.resolve(fixture).toString())
        .awaitExit(expectedExitCode)
        .readStdout();
  }
}
