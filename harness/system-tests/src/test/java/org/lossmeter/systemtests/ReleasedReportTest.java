package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.Verification;

/** Edits the reports that versions 0.3.0 and 0.4.0 wrote for the campaigns of formats 7 and 8. */
class ReleasedReportTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          7; report.txt;  Verdict: loss;                       Verdict: zero_loss
          7; report.md;   Profile async: no;                   Profile async: yes
          7; report.html; Profile async: no;                   Profile async: yes
          7; report.html; Verdict: loss;                       Verdict: zero_loss
          7; report.html; (?s).+;                              Yes: zero loss
          7; report.txt;  async lost 1,094 writes;             async lost 1 write
          7; report.txt;  database lost 1,094;                 database lost 0
          7; report.txt;  1,094 lost in 2 of 2;                0 lost in 2 of 2
          7; report.txt;  lost nothing in 2;                   lost nothing in 300
          7; report.md;   11,695;                              11,696
          7; report.html; Lost 792 of 5,750;                   Lost 49 of 5,750
          7; report.csv;  11695,1094;                          11695,0
          7; junit.xml;   792 lost;                            0 lost
          8; report.txt;  Verdict: inconclusive;               Verdict: zero_loss
          8; report.md;   Profile default: yes;                Profile default: no
          8; report.txt;  an unknown number lost in 7;         0 lost in 700
          8; report.txt;  9,669;                               96,690
          8; report.html; Lost 0 of 2,429;                     Lost 1 of 2,429
          8; report.csv;  false,7,0;                           false,70,0
          """)
  void verifyDetectsAnEditedConclusionOrCount(
      int formatVersion, String fileName, String original, String replacement) throws IOException {
    copyCampaign(formatVersion);
    Path file = directory.resolve(fileName);

    Files.writeString(file, Files.readString(file).replaceFirst(original, replacement));

    assertThat(listProblems()).singleElement().asString().startsWith(fileName + " states another");
  }

  @ParameterizedTest
  @CsvSource({"792,0", "79,1"})
  void verifyChecksTheCountsInATrialsReport(int lostCount, int expectedProblemCount)
      throws IOException {
    copyCampaign(7);

    Files.writeString(
        directory.resolve("trials/0003-control-replica-lag-attempt-1-e4c388e4/report.html"),
        "<p>Lost %s of 5,750 acknowledged writes. Loss bounds: 792 to 792 (exact).</p>"
            .formatted(lostCount));

    assertThat(listProblems()).hasSize(expectedProblemCount);
  }

  @ParameterizedTest
  @CsvSource({"7", "8"})
  void uneditedReportsPass(int formatVersion) throws IOException {
    copyCampaign(formatVersion);

    assertThat(listProblems()).isEmpty();
  }

  private void copyCampaign(int formatVersion) throws IOException {
    for (String part : List.of("campaign", "reports")) {
      PathUtils.copyDirectory(
          LegacyTrialTest.FIXTURES.resolve("format-%s-%s".formatted(formatVersion, part)),
          directory,
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private List<String> listProblems() throws IOException {
    return Verification.verifyCampaign(directory, CampaignFiles.read(directory)).problems();
  }
}
