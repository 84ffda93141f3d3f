package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignPool;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.report.Verification;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;

/** Checks the conclusions and totals of the campaigns that earlier releases recorded. */
class CampaignMigrationTest {
  /**
   * A safe trial, a control that SIGTERM interrupted after a loss, its rerun, and a calibration.
   */
  private static final Path FORMAT_2_FIXTURE = Path.of("src/test/resources/format-2-campaign");

  @TempDir Path directory;

  @Test
  void keepsFormat2CountsAndCorrectsVerdictOfInterruptedControl() throws IOException {
    JsonNode published =
        Json.getMapper().readTree(FORMAT_2_FIXTURE.resolve(CampaignFiles.CAMPAIGN_JSON).toFile());
    CampaignResult migrated = CampaignFiles.read(FORMAT_2_FIXTURE);
    JsonNode current = Json.fromBytes(Json.toBytes(migrated), JsonNode.class);
    Verification verification = Verification.verifyCampaign(FORMAT_2_FIXTURE, migrated);

    for (String field : List.of("counts", "calibration", "round_loss")) {
      assertThat(current.findValues(field)).isNotEmpty().isEqualTo(published.findValues(field));
    }
    assertThat(migrated.formatVersion()).isEqualTo(CampaignResult.FORMAT_VERSION);
    assertThat(verification.problems()).isEmpty();
    assertThat(verification.corrections())
        .anyMatch(text -> text.endsWith("the verdict is zero_loss (published: inconclusive)"));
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
            text -> text.endsWith("async is no (published: not_yet, and in another variant no)"));
  }

  @Test
  void faultNoneSplitsNoProfileAcrossCampaigns() throws IOException {
    CampaignResult stored =
        CampaignFiles.read(Path.of("src/test/resources/format-3-split-profile"));

    assertThat(
            ProfileView.createViews(
                stored.trials().stream().map(trial -> trial.withCampaignId(trial.fault())).toList(),
                stored.settings(),
                Answer.DEFAULT_TARGET))
        .extracting(view -> view.getProfile().name())
        .containsExactly("async", "safe");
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
        .containsExactly(new LossBounds(1970, 1970), new LossBounds(0, 0), new LossBounds(0, 1417));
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

  private List<String> verifyAlteredCopy(Path fixture, String original, String replacement)
      throws IOException {
    PathUtils.copyDirectory(fixture, directory);
    Path file = directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    Files.writeString(file, Files.readString(file).replaceFirst(original, replacement));
    return Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems();
  }
}
