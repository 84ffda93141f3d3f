package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.lossmeter.common.Numbers;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.coordinator.campaign.StaleCopyCheck;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.PooledReportCheck;
import org.lossmeter.report.Verification;
import org.lossmeter.result.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/**
 * Audits published results. The exit code says whether they match the recordings, whatever their
 * verdict.
 */
@Command(
    name = "verify",
    description = {
      "Checks the results and reports of a campaign, trial or pooled report against the recordings.",
      "Exits with 0 if everything matches, whatever the verdict, and otherwise with 4."
    })
final class VerifyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "The --output directory of a campaign, a trial or a report.")
  Path directory;

  @Override
  public Integer call() throws IOException {
    Verification verification = verifyDirectory();
    if (!verification.problems().isEmpty()) {
      return reportProblems(directory, verification.problems());
    }
    StandardOutput.printText(
        "Verified "
            + Numbers.formatCount(verification.recordingCount(), "recording")
            + ": every checksum, result and total matches.\n");
    for (String correction : verification.corrections()) {
      StandardOutput.printText("Correction: " + correction + "\n");
    }
    if (verification.uncheckedReportCount() > 0) {
      StandardOutput.printText(
          "Not checked in full: "
              + Numbers.formatCount(verification.uncheckedReportCount(), "report file")
              + " that another build wrote. Verify with that build, or read the results with report or analyze.\n");
    }
    return ExitCode.OK;
  }

  /** Prints the problems on stderr and returns the exit code of a failed verification. */
  static int reportProblems(Path directory, List<String> problems) {
    System.err.println("lossmeter: " + directory + " failed verification:");
    problems.forEach(problem -> System.err.println("  " + problem));
    return VerdictExitCode.of(Verdict.INVALID);
  }

  private Verification verifyDirectory() throws IOException {
    if (Files.exists(directory.resolve(CampaignFiles.CAMPAIGN_JSON))) {
      return verifyCampaign();
    }
    return PooledReportCheck.matchesDirectory(directory)
        ? PooledReportCheck.verifyDirectory(directory)
        : Verification.verifyTrial(directory);
  }

  private Verification verifyCampaign() throws IOException {
    CampaignSnapshot snapshot = CampaignSnapshot.read(directory);
    Verification listed = Verification.verifyCampaign(directory, snapshot.published());
    return new Verification(
        listed.recordingCount(),
        Stream.of(
                listed.problems(),
                snapshot.problems(),
                snapshot.omissions(),
                StaleCopyCheck.listProblems(List.of(directory), snapshot.result().trials()))
            .flatMap(List::stream)
            .toList(),
        listed.corrections(),
        listed.uncheckedReportCount());
  }
}
