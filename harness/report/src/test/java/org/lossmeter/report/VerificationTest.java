package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.UsageException;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;

class VerificationTest {
  private SyntheticCampaign campaign;

  @BeforeEach
  void writeCampaign(@TempDir Path directory) throws IOException {
    campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial("safe", Expectation.ZERO_LOSS)
            .addAttempts(SyntheticAttempt.LEDGER_MAJORITY_LOST, SyntheticAttempt.LOSS);
    CampaignFiles.writeJson(campaign.directory, campaign.build());
    for (AttemptSummary attempt : TrialSummary.listAttempts(campaign.build().trials())) {
      Path attemptDirectory = campaign.directory.resolve(attempt.directory());
      SummaryCache.addResult(
          campaign.directory,
          attemptDirectory,
          TrialAnalyzer.analyze(attemptDirectory.resolve(TrialFiles.RECORDING)));
    }
  }

  @Test
  void acceptsMovedCampaign() throws IOException {
    Path moved = Files.move(campaign.directory, campaign.directory.resolveSibling("moved"));

    assertThat(Verification.verifyCampaign(moved, CampaignFiles.read(moved)))
        .isEqualTo(new Verification(2, List.of(), List.of(), 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "trials/attempt-2/recording/state.csv|261001|261002|state.csv does not match",
        "trials/attempt-2/result.json|13500|0|result.json differs",
        "campaign.json|\"verdict\": \"loss\"|\"verdict\": \"zero_loss\"|entry in campaign.json differs",
        "campaign.json|\"failovers\": 1|\"failovers\": 300|rows or totals differ",
        "campaign.json|\"mode\": \"semi-sync\"|\"mode\": \"async\"|do not match their digest"
      })
  void detectsAlteration(
      String fileName, String original, String replacement, String expectedProblem)
      throws IOException {
    Path file = campaign.directory.resolve(fileName);
    Files.writeString(file, Files.readString(file).replace(original, replacement));

    assertProblem(expectedProblem);
  }

  @Test
  void detectsUnlistedRecording() throws IOException {
    campaign.addAttempts(SyntheticAttempt.LOSS);

    assertProblem("attempt-3: the recording is not listed");
  }

  @Test
  void detectsUnlistedRecordingBehindSymbolicLink() throws IOException {
    campaign.addAttempts(SyntheticAttempt.LOSS);
    Path trials = campaign.directory.resolve("trials");
    Files.createSymbolicLink(
        trials, Files.move(trials, campaign.directory.resolveSibling("archive")));

    assertProblem("attempt-3: the recording is not listed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"recording/SHA256SUMS", "recording"})
  void detectsUnlistedRecordingThatIsIncomplete(String missingName) throws IOException {
    campaign.addAttempts(SyntheticAttempt.LOSS);
    PathUtils.delete(campaign.getAttemptDirectory(3).resolve(missingName));

    assertProblem("attempt-3: the recording is not listed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "null", "{\"format_version\": 1}", "{\"format_version\": 2}"})
  void refusesMalformedCampaignFile(String content) throws IOException {
    Files.writeString(campaign.directory.resolve("campaign.json"), content);

    assertThatThrownBy(() -> CampaignFiles.read(campaign.directory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("campaign.json");
  }

  private void assertProblem(String expected) throws IOException {
    CampaignResult published = CampaignFiles.read(campaign.directory);
    Verification verification = Verification.verifyCampaign(campaign.directory, published);
    assertThat(Verification.verifyWithCache(campaign.directory, published, published))
        .isEqualTo(verification);
    assertThat(verification.problems()).singleElement().asString().contains(expected);
  }
}
