package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.Verification;

/** Opens what the release of format 3 recorded. The fixtures must never be regenerated. */
class Format3Test {
  private static final Path CAMPAIGN =
      Path.of("src/test/resources/format-3-campaign").toAbsolutePath();

  /** Each of these shows a rule that was wrong in that release. */
  private static final Path CORRECTED =
      Path.of("src/test/resources/format-3-corrected").toAbsolutePath();

  @TempDir Path directory;

  /** The builds of formats 4 to 6 ran the same profiles. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "format-3-campaign",
        "format-4-campaign",
        "format-5-campaign",
        "format-6-campaign"
      })
  void campaignVerifiesAndKeepsItsCounts(String fixture) throws IOException {
    Path campaign = CAMPAIGN.resolveSibling(fixture);
    JsonNode published =
        Json.getMapper().readTree(campaign.resolve(CampaignFiles.CAMPAIGN_JSON).toFile());
    JsonNode current = Json.fromBytes(Json.toBytes(CampaignFiles.read(campaign)), JsonNode.class);

    assertThat(runCommand(0, "verify", campaign)).startsWith("Verified 4 recordings");
    for (String field : List.of("counts", "calibration", "loss_bounds")) {
      assertThat(current.findValues(field)).isNotEmpty().isEqualTo(published.findValues(field));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"deposed-primary-read", "repeated-findings", "stopped-clients", "unplanned-loss"})
  void resultOfACorrectedRuleVerifies(String fixture) throws IOException {
    assertThat(runCommand(0, "verify", CORRECTED.resolve(fixture)))
        .startsWith("Verified 1 recording");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "deposed-primary-read|the trial is loss with bounds 1,648 to 1,648 (published: loss [anomaly] with bounds 2,826",
        "stopped-clients|the trial is inconclusive [under_load] with bounds 0 to 0 (published: zero_loss",
        "unplanned-loss|round 1 is zero_loss with bounds 0 to 0 (published: loss",
        "unplanned-loss|round 2 is loss [fault_missed, unplanned_database_fault]"
      })
  void verifyNamesTheCorrectedResult(String fixture, String expected) throws IOException {
    assertThat(runCommand(0, "verify", CORRECTED.resolve(fixture))).contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "deposed-primary-read||verdict|\"zero_loss\"",
        "deposed-primary-read||rounds|[]",
        "deposed-primary-read|/counts|lost|0",
        "deposed-primary-read|/loss_bounds|lower|0",
        "deposed-primary-read|/loss_bounds|upper|1000000",
        "deposed-primary-read|/rounds/0|verdict|\"zero_loss\"",
        "deposed-primary-read|/loss_windows/0|lost|0",
        "deposed-primary-read|/clients/0|client_id|9",
        "repeated-findings||verdict|\"zero_loss\"",
        "repeated-findings||reasons|[\"no_primary\"]",
        "repeated-findings|/round_loss|lower|0",
        "repeated-findings|/round_findings/0|lost_writes|[]",
        "stopped-clients||loss_bounds|null",
        "stopped-clients|/trial|seed|2"
      })
  void verifyDetectsAnAlteredResult(String fixture, String pointer, String property, String json)
      throws IOException {
    PathUtils.copyDirectory(CORRECTED.resolve(fixture), directory);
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

  @Test
  void verifyDetectsALossThatWasRemovedConsistently() throws IOException {
    PathUtils.copyDirectory(CORRECTED.resolve("deposed-primary-read"), directory);
    Path file = directory.resolve("result.json");
    JsonNode result = Json.getMapper().readTree(file.toFile());
    for (JsonNode counts : result.findValues("counts")) {
      long lostCount = counts.get("lost").asLong();
      for (String name : List.of("present", "acknowledged_present")) {
        ((ObjectNode) counts).put(name, counts.get(name).asLong() + lostCount);
      }
      ((ObjectNode) counts).put("lost", 0);
    }
    for (JsonNode conclusion : List.of(result, result.at("/rounds/0"))) {
      ((ObjectNode) conclusion).put("verdict", "zero_loss").putArray("reasons");
      ((ObjectNode) conclusion.get("loss_bounds")).put("lower", 0).put("upper", 0);
    }
    ((ObjectNode) result).putArray("loss_windows");
    Files.write(file, Json.toIndentedBytes(result));

    assertThat(Verification.verifyTrial(directory).problems()).hasSize(1);
  }

  @Test
  void verifyNamesAnExplanationThatItCannotConfirm() throws IOException {
    PathUtils.copyDirectory(
        CAMPAIGN.resolve("trials/0001-safe-replica-lag-attempt-1-3a10fd02"), directory);
    Path file = directory.resolve("result.json");
    ObjectNode result = (ObjectNode) Json.getMapper().readTree(file.toFile());
    result.putArray("causes").add("another cause");
    Files.write(file, Json.toIndentedBytes(result));

    assertThat(Verification.verifyTrial(directory).corrections())
        .singleElement()
        .asString()
        .contains("other values for", "causes");
  }

  @Test
  void verifyDetectsAlteredBoundsInTheCampaignFile() throws IOException {
    PathUtils.copyDirectory(CAMPAIGN, directory);
    Path file = directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    JsonNode campaign = Json.getMapper().readTree(file.toFile());
    for (JsonNode bounds : campaign.findValues("loss_bounds")) {
      if (bounds.path("lower").asLong() > 1) {
        ((ObjectNode) bounds).put("lower", 1).put("upper", 1);
      }
    }
    Files.write(file, Json.toIndentedBytes(campaign));

    assertThat(Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems())
        .isNotEmpty();
  }

  @Test
  void writeThatSeveralPublishedRoundsListCountsOnce() throws IOException {
    Path fixture = CORRECTED.resolve("repeated-findings");

    assertThat(runCommand(0, "verify", fixture))
        .contains("is invalid [ledger_majority_lost] with bounds 12,260 to")
        .contains("(published: invalid [ledger_majority_lost] with bounds 20,279 to");
    assertThat(runCommand(4, "writes", fixture).lines()).hasSize(1 + 12_260);
  }

  @Test
  void correctionOfMergedVariantsNamesOnlyTheirProfile() throws IOException {
    assertThat(runCommand(0, "verify", CAMPAIGN.resolveSibling("format-4-split-profile")))
        .contains("profile cache is no (published: not_yet, and in another variant no)")
        .doesNotContain("profile safe", "unknown");
  }

  private String runCommand(int expectedExitCode, String command, Path fixture) throws IOException {
    return new LossmeterProcess(directory, command, fixture.toString())
        .awaitExit(expectedExitCode)
        .readStdout();
  }
}
