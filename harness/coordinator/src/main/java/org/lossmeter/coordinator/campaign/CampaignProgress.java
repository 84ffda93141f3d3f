package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.lossmeter.common.Numbers;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.fleet.MachineStatus;
import org.lossmeter.report.status.CampaignStatus;

/**
 * The content of {@code progress.json}.
 *
 * @param finishedTrials trials with a conclusive attempt, or with no rerun left
 * @param reachableMachines those that answer heartbeats, are in the inventory and have failed no
 *     operation lately
 * @param machineStatuses one for each machine
 * @param attempts the same attempts as {@code runningAttempts}, as typed values
 * @param runningAttempts a line of progress by attempt directory
 * @param findings what the rounds of running attempts have found, by attempt directory
 * @param findingVersions the number of files in {@code round-findings} behind each of {@code
 *     findings}
 * @param generation that of the coordinator; it orders the copies of a campaign
 * @param ended whether that coordinator has published its final result
 */
public record CampaignProgress(
    int plannedTrials,
    int finishedTrials,
    int queuedTrials,
    int machines,
    int reachableMachines,
    List<MachineStatus> machineStatuses,
    List<CampaignStatus.RunningAttempt> attempts,
    Map<String, String> runningAttempts,
    Map<String, String> findings,
    Map<String, Integer> findingVersions,
    long generation,
    boolean ended) {
  private static final String FILE_NAME = "progress.json";

  /** Earlier releases wrote no {@code machineStatuses} and no {@code findings}. */
  public CampaignProgress {
    machineStatuses = Objects.requireNonNullElse(machineStatuses, List.of());
    attempts = Objects.requireNonNullElse(attempts, List.of());
    findings = Objects.requireNonNullElse(findings, Map.of());
    findingVersions = Objects.requireNonNullElse(findingVersions, Map.of());
  }

  /** Returns empty if no coordinator has published any progress. */
  public static Optional<CampaignProgress> readFrom(Path campaignDirectory) throws IOException {
    return JsonFiles.readIfExists(campaignDirectory.resolve(FILE_NAME), CampaignProgress.class);
  }

  /** Returns the attempt directories that lack findings which {@code status} has shown. */
  static Set<String> listDirectoriesWithMissingFindings(Path campaignDirectory) throws IOException {
    Set<String> names = new TreeSet<>();
    CampaignProgress progress = readFrom(campaignDirectory).orElse(null);
    if (progress != null) {
      for (String name : progress.findings.keySet()) {
        if (new AttemptDirectory(campaignDirectory.resolve(name))
            .lacksFindings(progress.findingVersions.getOrDefault(name, 0))) {
          names.add(name);
        }
      }
    }
    return names;
  }

  void writeTo(Path campaignDirectory) throws IOException {
    JsonFiles.writeDurably(campaignDirectory.resolve(FILE_NAME), this);
  }

  public String formatFinished() {
    return "%s of %s finished"
        .formatted(
            Numbers.formatCount(finishedTrials), Numbers.formatCount(plannedTrials, "trial"));
  }

  public String formatSummary() {
    return "%s, %s running, %s queued; %s of %s reachable"
        .formatted(
            formatFinished(),
            Numbers.formatCount(runningAttempts.size()),
            Numbers.formatCount(queuedTrials),
            Numbers.formatCount(reachableMachines),
            Numbers.formatCount(machines, "machine"));
  }
}
