package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

class SummaryCacheTest {
  private Path campaignDirectory;
  private Path attemptDirectory;
  private AttemptSummary summary;

  @BeforeEach
  void cacheLoss(@TempDir Path directory) throws IOException {
    SyntheticCampaign campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial("safe", Expectation.ZERO_LOSS)
            .addAttempts(SyntheticAttempt.LOSS, SyntheticAttempt.LEDGER_MAJORITY_LOST);
    campaignDirectory = campaign.directory;
    attemptDirectory = campaignDirectory.resolve("trials/attempt-1");
    summary =
        SummaryCache.addResult(
            campaignDirectory,
            attemptDirectory,
            TrialAnalyzer.analyze(attemptDirectory.resolve(TrialFiles.RECORDING)));
  }

  @Test
  void returnsSummaryOfUnchangedAttempt() {
    assertThat(summary.verdict()).isEqualTo(Verdict.LOSS);
    assertThat(SummaryCache.findEntry(campaignDirectory, attemptDirectory))
        .map(SummaryCache.Entry::summary)
        .contains(summary);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "summary.json|\"loss\"|\"zero_loss\"",
        "summary.json|13500|0",
        "recording/state.csv|261001|261002"
      })
  void ignoresCacheAfterEdit(String fileName, String original, String replacement)
      throws IOException {
    Path file = attemptDirectory.resolve(fileName);
    Files.writeString(file, Files.readString(file).replace(original, replacement));

    assertThat(SummaryCache.findEntry(campaignDirectory, attemptDirectory)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "null", "{}", "{\"summary\": {}}"})
  void ignoresMalformedCache(String content) throws IOException {
    Files.writeString(attemptDirectory.resolve(SummaryCache.FILE_NAME), content);

    assertThat(SummaryCache.findEntry(campaignDirectory, attemptDirectory)).isEmpty();
  }

  @Test
  void ignoresCacheOfReplacedRecording() throws IOException {
    Path recording = attemptDirectory.resolve(TrialFiles.RECORDING);
    Files.move(recording, attemptDirectory.resolve("replaced"));
    Files.move(campaignDirectory.resolve("trials/attempt-2/recording"), recording);

    assertThat(SummaryCache.findEntry(campaignDirectory, attemptDirectory)).isEmpty();
  }

  @Test
  void ignoresCacheOfRenamedAttempt() throws IOException {
    Path renamed = Files.move(attemptDirectory, attemptDirectory.resolveSibling("renamed"));

    assertThat(SummaryCache.findEntry(campaignDirectory, renamed)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void loadsTheResultOfTheRecordingBeforeAndAfterAnEdit(
      SyntheticAttempt attempt, @TempDir Path directory) throws IOException {
    SyntheticCampaign campaign =
        new SyntheticCampaign(directory, 2)
            .planTrial("safe", Expectation.ZERO_LOSS)
            .addAttempts(attempt);
    Path trialDirectory = campaign.directory.resolve("trials/attempt-1");
    TrialResult expected = TrialAnalyzer.analyze(trialDirectory.resolve(TrialFiles.RECORDING));
    SummaryCache.addResult(campaign.directory, trialDirectory, expected);

    assertThat(SummaryCache.loadResult(trialDirectory)).isEqualTo(expected);
    Files.write(
        trialDirectory.resolve(TrialFiles.RESULT),
        Json.toIndentedBytes(expected.withRounds(List.of())));
    assertThat(SummaryCache.loadResult(trialDirectory)).isEqualTo(expected);
  }
}
