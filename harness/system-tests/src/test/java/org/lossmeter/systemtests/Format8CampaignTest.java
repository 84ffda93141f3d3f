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
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.Verification;

/**
 * Version 0.4.0 recorded the fixture. The application hung in round 1, a reboot in round 3 excused
 * that, and the stored answer is a false yes.
 */
class Format8CampaignTest {
  private static final Path FIXTURE = LegacyTrialTest.FIXTURES.resolve("format-8-campaign");

  @TempDir Path directory;

  @Test
  void verifiesAndNamesTheCorrectedAnswer() throws IOException {
    CampaignResult judged = CampaignFiles.read(FIXTURE);

    Verification verification = Verification.verifyCampaign(FIXTURE, judged);

    assertThat(verification.problems()).isEmpty();
    assertThat(judged.totals().unresolvedRounds()).isOne();
    assertThat(verification.corrections())
        .contains("campaign.json: the answer for profile default is not_yet (stored: yes)")
        .anyMatch(line -> line.contains("round 2 is not kept (stored: zero_loss"));
  }

  @Test
  void reportGivesTheCorrectedAnswer() throws IOException {
    new LossmeterProcess(
            directory,
            "report",
            FIXTURE.toAbsolutePath().toString(),
            "--bound",
            "99%",
            "--require",
            "yes")
        .awaitExit(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "attempt-3-97cdbe4a/result.json|\"client_id\": 1,|\"client_id\": 9,|result.json differs",
        "attempt-3-97cdbe4a/result.json|\"zero_loss\"|\"loss\"|result.json differs",
        "attempt-1-5c448ed5/result.json|\"inconclusive\"|\"zero_loss\"|result.json differs",
        "attempt-1-5c448ed5/result.json|\"upper\": 20|\"upper\": 0|result.json differs",
        "campaign.json|\"verdict\": \"inconclusive\"|\"verdict\": \"zero_loss\"|totals differ",
        "campaign.json|\"verdict\": \"invalid\"|\"verdict\": \"zero_loss\"|entry in campaign.json",
        "campaign.json|\"failovers\": 7|\"failovers\": 700|totals differ"
      })
  void detectsAlteration(String name, String original, String replacement, String expectedProblem)
      throws IOException {
    PathUtils.copyDirectory(FIXTURE, directory);
    Path file = directory.resolve(name.contains("/") ? "trials/0001-default-steps-" + name : name);
    Files.writeString(file, Files.readString(file).replace(original, replacement));

    assertThat(Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems())
        .singleElement()
        .asString()
        .contains(expectedProblem);
  }
}
