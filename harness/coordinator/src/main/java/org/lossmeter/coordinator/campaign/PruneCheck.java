package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.KeptData;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInspection;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;

/** Finds the attempts whose copies on the agents may be the only evidence of a finding. */
public final class PruneCheck {
  /** Why an attempt's copies must stay. */
  public enum Obstacle {
    /** No coordinator is known to have collected it. The operator may declare it lost. */
    UNCOLLECTED,
    /** Its copies show a finding that its campaign's manifest lacks. */
    UNCOLLECTED_FINDING
  }

  private PruneCheck() {}

  /** Returns whether the campaign in {@code outputDirectory} has yet to collect {@code data}. */
  public static boolean isUncollected(Path outputDirectory, KeptData data) {
    return AttemptKey.parseLabels(data.attemptId(), data.labels())
        .map(key -> key.resolveDirectory(outputDirectory))
        .filter(
            directory ->
                !TrialFiles.hasOutcome(directory) || new AttemptDirectory(directory).isUnobserved())
        .isPresent();
  }

  /** Returns the obstacles among {@code attempts}, by attempt ID. */
  public static Map<String, Obstacle> findObstacles(Fleet fleet, Collection<StoredAttempt> attempts)
      throws IOException {
    Map<String, Obstacle> obstacles = new HashMap<>();
    for (Map.Entry<String, List<StoredAttempt>> campaign :
        Lists.groupBy(
                attempts.stream()
                    .filter(
                        attempt -> attempt.plan().labels().containsKey(CampaignManifest.ID_LABEL))
                    .toList(),
                attempt ->
                    Objects.requireNonNull(attempt.plan().labels().get(CampaignManifest.ID_LABEL)))
            .entrySet()) {
      checkCampaign(fleet, campaign.getKey(), campaign.getValue(), obstacles);
    }
    return obstacles;
  }

  private static void checkCampaign(
      Fleet fleet, String campaignId, List<StoredAttempt> attempts, Map<String, Obstacle> obstacles)
      throws IOException {
    Replies<List<CampaignManifest>> replies = AgentManifests.fetchCopies(fleet, campaignId);
    Optional<CampaignManifest> local = StateDirectory.findManifest(campaignId);
    Optional<CampaignManifest> merged =
        Stream.concat(local.stream(), replies.values().values().stream().flatMap(List::stream))
            .reduce(CampaignManifest::mergeWith);
    if (merged.isEmpty() && replies.failures().isEmpty()) {
      // The operator has deleted every manifest, to make the agents forget the campaign.
      return;
    }
    CampaignManifest manifest =
        merged.orElseGet(() -> CampaignManifest.createInitial(campaignId, "", Map.of()));
    // Only the state directory and some of the campaign's agents have the latest list of attempts.
    boolean latest =
        local.filter(copy -> !manifest.isNewerThan(copy)).isPresent()
            || (replies.failures().isEmpty()
                && attempts.stream()
                    .allMatch(
                        attempt -> fleet.listAgents().containsAll(attempt.plan().getAgents())));
    for (StoredAttempt attempt : attempts) {
      String attemptId = attempt.plan().attemptId();
      boolean uncollected =
          manifest.openAttempts().stream().anyMatch(open -> open.attemptId().equals(attemptId))
              || (manifest.open() && !latest);
      if (uncollected) {
        obstacles.put(attemptId, Obstacle.UNCOLLECTED);
      }
      if (uncollected || manifest.uncountedAttemptIds().contains(attemptId)) {
        inspectAttempt(fleet, attempt, manifest)
            .ifPresent(obstacle -> obstacles.put(attemptId, obstacle));
      }
    }
  }

  /** A machine that has returned may hold more than the coordinator collected without it. */
  private static Optional<Obstacle> inspectAttempt(
      Fleet fleet, StoredAttempt attempt, CampaignManifest manifest) throws IOException {
    if (!AttemptKey.isUnderTestOrControl(attempt.plan().labels())
        || (attempt.committedDigest() == null && !attempt.hasSegments())) {
      return Optional.empty();
    }
    Optional<AttemptSummary> summary = AttemptInspection.fetchSummary(fleet, attempt);
    if (summary.isEmpty()) {
      return Optional.of(Obstacle.UNCOLLECTED);
    }
    KnownFindings findings = new KnownFindings();
    findings.addManifest(manifest);
    findings.addUncollectedAttempt(AttemptKey.parseTrial(attempt.plan()), summary.get());
    return Optional.of(Obstacle.UNCOLLECTED_FINDING)
        .filter(obstacle -> findings.exceedsManifest(manifest));
  }
}
