package org.lossmeter.cli;

import java.io.PrintWriter;
import org.lossmeter.coordinator.campaign.CampaignProgress;
import org.lossmeter.coordinator.fleet.MachineStatus;
import org.lossmeter.coordinator.status.StatusReading;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.CampaignText;
import org.lossmeter.report.status.CampaignStatus;

/** The text format of {@code status}: the progress, and then the report so far. */
final class StatusText {
  private StatusText() {}

  static void printReading(StatusReading reading, PrintWriter stdout) {
    CampaignResult result = reading.snapshot().result();
    CampaignProgress progress = reading.progress();
    if (progress != null) {
      printProgress(progress, reading.decideState(), stdout);
      printSeals(result, stdout);
      printFindings(progress, stdout);
      stdout.println();
    }
    stdout.println(CampaignText.format(result).stripTrailing());
  }

  private static void printProgress(
      CampaignProgress progress, CampaignStatus.State state, PrintWriter stdout) {
    if (state.hasCoordinator()) {
      stdout.println("Running: " + progress.formatSummary() + ".");
      progress.machineStatuses().stream()
          .filter(machine -> machine.state() != MachineStatus.State.AVAILABLE)
          .forEach(machine -> stdout.println("  " + machine.formatLine()));
      progress.runningAttempts().forEach((name, line) -> stdout.println("  " + name + ": " + line));
    } else if (state == CampaignStatus.State.STOPPED) {
      stdout.println("Stopped: " + progress.formatFinished() + ". Continue with --resume.");
    } else {
      stdout.println("Complete: " + progress.formatFinished() + ".");
    }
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
}
