package org.lossmeter.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.lossmeter.coordinator.campaign.CampaignProgress;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.coordinator.campaign.OutputLock;
import org.lossmeter.coordinator.campaign.StaleCopyCheck;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.CampaignText;
import org.lossmeter.result.TrialSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Prints a campaign's progress and its results so far.")
final class StatusCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The campaign's output directory.")
  Path directory;

  @Override
  public Integer call() throws IOException {
    CampaignSnapshot snapshot = CampaignSnapshot.read(directory);
    List<String> problems = new ArrayList<>(snapshot.problems());
    problems.addAll(StaleCopyCheck.listProblems(List.of(directory), snapshot.result().trials()));
    problems.addAll(StaleCopyCheck.listOmittedFollowUps(snapshot.result()));
    if (!problems.isEmpty()) {
      return VerifyCommand.reportProblems(directory, problems);
    }
    PrintWriter stdout = spec.commandLine().getOut();
    Optional<CampaignProgress> progress = CampaignProgress.readFrom(directory);
    if (progress.isPresent()) {
      printProgress(progress.get(), snapshot.result(), stdout);
      printSeals(snapshot.result(), stdout);
      printFindings(progress.get(), stdout);
      stdout.println();
    }
    stdout.println(CampaignText.format(snapshot.result()).stripTrailing());
    return ExitCode.OK;
  }

  private static void printFindings(CampaignProgress progress, PrintWriter stdout) {
    if (!progress.findings().isEmpty()) {
      stdout.println();
      stdout.println("Findings of unfinished attempts:");
      progress.findings().forEach((name, line) -> stdout.println("  " + name + ": " + line));
    }
  }

  private static void printSeals(CampaignResult result, PrintWriter stdout) {
    result.campaigns().stream()
        .flatMap(campaign -> campaign.seals().stream())
        .forEach(
            seal ->
                stdout.println(
                    "Campaign " + seal.campaignId() + " was sealed at " + seal.sealedAt() + "."));
    result
        .scope()
        .unsealedIds()
        .forEach(campaignId -> stdout.println("Campaign " + campaignId + " is not sealed."));
  }

  private void printProgress(CampaignProgress progress, CampaignResult result, PrintWriter stdout)
      throws IOException {
    if (OutputLock.isLocked(directory)) {
      stdout.println("Running: " + progress.formatSummary() + ".");
      progress.unhealthyMachines().forEach(status -> stdout.println("  " + status.formatLine()));
      progress.runningAttempts().forEach((name, line) -> stdout.println("  " + name + ": " + line));
    } else if (progress.finishedTrials() < progress.plannedTrials()
        || result.trials().stream().anyMatch(TrialSummary::pending)) {
      stdout.println("Stopped: " + progress.formatFinished() + ". Continue with --resume.");
    } else {
      stdout.println("Complete: " + progress.formatFinished() + ".");
    }
  }
}
