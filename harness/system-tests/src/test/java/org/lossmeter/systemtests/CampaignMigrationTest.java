package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignPool;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.report.Verification;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;

/** Checks the conclusions and totals of the recorded format 1 campaign. */
class CampaignMigrationTest {
  @TempDir Path directory;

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
    PathUtils.copyDirectory(RecordedCampaignTest.FIXTURE, directory);
    Path file = directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    Files.writeString(file, Files.readString(file).replaceFirst(original, replacement));

    assertThat(Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems())
        .singleElement()
        .asString()
        .contains(expectedProblem);
  }
}
