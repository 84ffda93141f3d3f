package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.systemtests.LegacyTrialTest.FIXTURES;
import static org.lossmeter.systemtests.LegacyTrialTest.readJson;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignPool;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.report.Verification;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.legacy.LegacyImporter;
import org.lossmeter.rules.trial.InvalidityRules;

/** Checks the conclusions and totals of the campaigns that earlier releases recorded. */
class LegacyCampaignTest {
  /**
   * A safe trial, a control that SIGTERM interrupted after a loss, its rerun, and a calibration.
   */
  private static final Path FORMAT_2_FIXTURE = Path.of("src/test/resources/format-2-campaign");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "2,inconclusive",
    "3,inconclusive",
    "4,inconclusive",
    "5,inconclusive",
    "6,inconclusive",
    "7,loss"
  })
  void verifiesAndKeepsItsCounts(int formatVersion, String expectedVerdict) throws IOException {
    Path campaign = FIXTURES.resolve("format-" + formatVersion + "-campaign");
    JsonNode stored = readJson(campaign.resolve(CampaignFiles.CAMPAIGN_JSON));

    CampaignResult imported = CampaignFiles.read(campaign);

    JsonNode current = Json.fromBytes(Json.toBytes(imported), JsonNode.class);
    for (String field : List.of("counts", "calibration", "round_loss", "recording_digest")) {
      assertThat(current.get("trials").findValues(field))
          .isEqualTo(stored.get("trials").findValues(field));
    }
    assertThat(Verification.verifyCampaign(campaign, imported).problems()).isEmpty();
    assertThat(imported.verdict().getLabel()).isEqualTo(expectedVerdict);
    assertThat(imported.profiles())
        .allMatch(ProfileAnswer::legacyFormat)
        .noneMatch(profile -> profile.answer() == Answer.YES);
  }

  @Test
  void format7KeepsItsTotalsAndEvidence() throws IOException {
    Path campaign = FIXTURES.resolve("format-7-campaign");
    JsonNode stored = readJson(campaign.resolve(CampaignFiles.CAMPAIGN_JSON));

    JsonNode current = Json.fromBytes(Json.toBytes(CampaignFiles.read(campaign)), JsonNode.class);

    for (String field :
        List.of(
            "totals",
            "rounds",
            "diagnosis",
            "worst_window",
            "versions",
            "scheduled_writes",
            "unsent_writes",
            "fault_began")) {
      assertThat(current.findValues(field)).isNotEmpty().isEqualTo(stored.findValues(field));
    }
  }

  @Test
  void killedCampaignShowsTheLossOfItsUnfinishedAttempt() throws IOException {
    String campaign = FIXTURES.resolve("format-7-killed-campaign").toString();

    assertThat(new LossmeterProcess(directory, "report", campaign).awaitExit(3).readStdout())
        .contains("at least 744 lost in 2 of 2 failovers");
  }

  @Test
  void mergesTheFindingsOfAnUnfinishedAttempt() throws IOException {
    Path attempt =
        FIXTURES.resolve(
            "format-7-killed-campaign/trials/0001-async-replica-lag-attempt-1-81693e0a");
    TrialRecord trial =
        AttemptInfo.readFrom(attempt).orElseThrow().createInvalidRecord(InvalidityRules.UNFINISHED);

    TrialResult result = LegacyImporter.importUnfinishedAttempt(attempt, trial).orElseThrow();

    assertThat(result.roundLoss().lower()).isEqualTo(744);
    assertThat(result.roundFindings()).extracting(RoundFindings::number).containsExactly(1, 2);
    assertThat(LegacyImporter.importUnfinishedAttempt(directory, trial)).isEmpty();
  }

  @Test
  void verifyDetectsAlteredBounds() throws IOException {
    PathUtils.copyDirectory(FIXTURES.resolve("format-3-campaign"), directory);
    Path file = directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    JsonNode campaign = readJson(file);
    ((ObjectNode) campaign.at("/totals/loss_bounds")).put("lower", 1).put("upper", 1);
    Files.write(file, Json.toIndentedBytes(campaign));

    assertThat(Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems())
        .hasSize(1);
  }

  @Test
  void verifyDetectsBoundsThatWereAlteredInEveryEntry() throws IOException {
    PathUtils.copyDirectory(FIXTURES.resolve("format-3-campaign"), directory);
    Path file = directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    JsonNode campaign = readJson(file);
    for (JsonNode bounds : campaign.findValues("loss_bounds")) {
      if (bounds.path("lower").asLong() > 1) {
        ((ObjectNode) bounds).put("lower", 1).put("upper", 1);
      }
    }
    Files.write(file, Json.toIndentedBytes(campaign));

    assertThat(Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems())
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7})
  void keepsItsLossBounds(int formatVersion) throws IOException {
    Path campaign = FIXTURES.resolve("format-" + formatVersion + "-campaign");
    JsonNode stored = readJson(campaign.resolve(CampaignFiles.CAMPAIGN_JSON));

    JsonNode current = Json.fromBytes(Json.toBytes(CampaignFiles.read(campaign)), JsonNode.class);

    for (String field : List.of("trials", "totals")) {
      assertThat(current.get(field).findValues("loss_bounds"))
          .isNotEmpty()
          .isEqualTo(stored.get(field).findValues("loss_bounds"));
    }
  }

  @Test
  void correctionOfMergedVariantsNamesOnlyTheirProfile() throws IOException {
    Path campaign = FIXTURES.resolve("format-4-split-profile");

    assertThat(
            String.join(
                "\n",
                Verification.verifyCampaign(campaign, CampaignFiles.read(campaign)).corrections()))
        .contains("profile cache is no (stored: not_yet, and in another variant no)")
        .doesNotContain("answer for profile safe", "unknown");
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-3-corrected/unplanned-loss", "format-4-split-profile"})
  void campaignOfACorrectedRuleVerifies(String fixture) throws IOException {
    Path campaign = FIXTURES.resolve(fixture);

    assertThat(Verification.verifyCampaign(campaign, CampaignFiles.read(campaign)).problems())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"verdict\": \"inconclusive\"|\"verdict\": \"zero_loss\"",
        "\"answer\": \"not_yet\"|\"answer\": \"yes\"",
        "\"failovers\": 1,|\"failovers\": 300,",
        "\"verdict\": \"loss\"|\"verdict\": \"zero_loss\""
      })
  void detectsAlteredFormat2File(String original, String replacement) throws IOException {
    assertThat(verifyAlteredCopy(FORMAT_2_FIXTURE, original, replacement)).hasSize(1);
  }

  @Test
  void mergesTheVariantsOfAProfileThatTheFaultNoneHadSplit() throws IOException {
    Path fixture = Path.of("src/test/resources/format-3-split-profile");
    CampaignResult migrated = CampaignFiles.read(fixture);
    Verification verification = Verification.verifyCampaign(fixture, migrated);

    assertThat(migrated.profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.NO, Answer.NOT_YET);
    assertThat(verification.problems()).isEmpty();
    assertThat(verification.corrections())
        .anyMatch(
            text -> text.endsWith("async is no (stored: not_yet, and in another variant no)"));
  }

  @Test
  void labelsFormatAndAnswersNoForLogOnlyAcks() throws IOException {
    CampaignPool pool = new CampaignPool(directory);
    pool.addCampaign(
        RecordedCampaignTest.FIXTURE, CampaignFiles.read(RecordedCampaignTest.FIXTURE));

    CampaignResult result = pool.buildReport(0.99).result();

    assertThat(result.profiles())
        .allMatch(ProfileAnswer::legacyFormat)
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.NOT_YET, Answer.NO);
    assertThat(result.rows())
        .extracting(CampaignRow::lossBounds)
        .contains(new LossBounds(1970, 1970), new LossBounds(0, 1417));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"verdict\": \"inconclusive\"|\"verdict\": \"zero_loss\"|rows or totals differ",
        "\"failovers\": 1|\"failovers\": 300|rows or totals differ",
        "\"verdict\": \"loss\"|\"verdict\": \"zero_loss\"|differs from the recording",
        "\"recording_digest\": \"|\"recording_digest\": \"0|differs from the recording"
      })
  void detectsAlteredCampaignFile(String original, String replacement, String expectedProblem)
      throws IOException {
    assertThat(verifyAlteredCopy(RecordedCampaignTest.FIXTURE, original, replacement))
        .singleElement()
        .asString()
        .contains(expectedProblem);
  }

  /** The entry of the clean attempt is what remains if its result.json loses a reason. */
  @Test
  void reasonThatOnlyTheEntryHasKeepsItsRoundUnresolved() throws IOException {
    PathUtils.copyDirectory(FIXTURES.resolve("format-7-campaign"), directory);
    Path file = directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    JsonNode campaign = readJson(file);
    ObjectNode entry = (ObjectNode) campaign.at("/trials/0/attempts/0");
    entry.put("verdict", "inconclusive").putArray("reasons").add("restore_failed");
    ((ObjectNode) entry.at("/evidence/rounds")).put("inconclusive", 1).put("unresolved", 1);
    Files.write(file, Json.toBytes(campaign));

    assertThat(CampaignFiles.read(directory).totals().unresolvedRounds()).isOne();
  }

  private List<String> verifyAlteredCopy(Path fixture, String original, String replacement)
      throws IOException {
    PathUtils.copyDirectory(fixture, directory);
    Path file = directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    Files.writeString(file, Files.readString(file).replaceFirst(original, replacement));
    return Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems();
  }
}
