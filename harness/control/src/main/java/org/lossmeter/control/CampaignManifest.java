package org.lossmeter.control;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;

/**
 * What every agent of a campaign stores about it, whether or not it runs one of its attempts. It
 * outlasts the attempts and the coordinator's disk.
 *
 * @param labels the campaign's identity, as its attempts carry it
 * @param outputDirectory a path on the coordinator's machine; no agent opens it
 * @param deadlineMillis the epoch time of the run's {@code --deadline}, if it has one
 * @param generation that of the coordinator that set {@code status}
 * @param sequenceNumber orders the manifests of one generation
 * @param findings by attempt ID, what a rebuilt campaign must not omit
 * @param openAttempts the attempts that may have started, and that no coordinator has seen end
 * @param unlistedAgents the agents that have not listed their attempts since a rebuild, and may
 *     hold one that {@code openAttempts} omits
 * @param collectedAttemptIds with {@link Status#DEADLINE_REACHED}, the attempts that the agents
 *     keep only for a rebuild
 * @param inventory in the coordinator's copies, the agents of all of the campaign's runs
 * @param intactCampaignIds the earlier campaigns whose disks this run found intact at its end
 */
public record CampaignManifest(
    String campaignId,
    String planDigest,
    Map<String, String> labels,
    String outputDirectory,
    @Nullable Long deadlineMillis,
    long generation,
    long sequenceNumber,
    Status status,
    Map<String, Finding> findings,
    List<OpenAttempt> openAttempts,
    List<Endpoint> unlistedAgents,
    List<String> collectedAttemptIds,
    List<Endpoint> inventory,
    List<String> intactCampaignIds) {

  /** Bounds the agents' disk usage, and expires before a weekly job reuses a directory's name. */
  private static final Duration FINDING_RETENTION = Duration.ofDays(5);

  /** Within one generation, the status only advances. */
  public enum Status {
    /** The campaign runs, or was interrupted. */
    OPEN,

    /** Its deadline left trials queued. It can be rebuilt until a later campaign supersedes it. */
    DEADLINE_REACHED,
    /** The agents' copies are not needed. */
    ENDED
  }

  /** What an attempt has shown against zero loss, in ascending order. */
  public enum Severity {
    NONE,
    UNCOVERED,
    UNRESOLVED,
    MISSING_ACK
  }

  /**
   * What one attempt has shown.
   *
   * @param lostCount the attempt's lower loss bound
   * @param revision grows with the evidence, which can also withdraw a running attempt's finding
   */
  public record Finding(String trialId, Severity severity, long lostCount, long revision) {
    /** The revision of a recording that the attempt's controller committed. */
    public static final long FINAL_REVISION = Long.MAX_VALUE;

    public Finding mergeWith(Finding other) {
      if (revision != other.revision) {
        return revision > other.revision ? this : other;
      }
      return new Finding(
          trialId,
          Collections.max(List.of(severity, other.severity)),
          Math.max(lostCount, other.lostCount),
          revision);
    }
  }

  /**
   * An attempt whose ledger's machines may hold a finding that no other machine knows.
   *
   * @param ledgerPlacement agent address by ledger node
   */
  public record OpenAttempt(
      String attemptId, String trialId, int number, Map<String, String> ledgerPlacement) {}

  public CampaignManifest {
    findings = Map.copyOf(findings);
    collectedAttemptIds = List.copyOf(Objects.requireNonNullElse(collectedAttemptIds, List.of()));
    openAttempts = List.copyOf(openAttempts);
    inventory = List.copyOf(Objects.requireNonNullElse(inventory, List.of()));
    intactCampaignIds = List.copyOf(Objects.requireNonNullElse(intactCampaignIds, List.of()));
    unlistedAgents = List.copyOf(Objects.requireNonNullElse(unlistedAgents, List.of()));
  }

  public CampaignManifest markEnded() {
    return new CampaignManifest(
        campaignId,
        planDigest,
        labels,
        outputDirectory,
        deadlineMillis,
        generation,
        sequenceNumber + 1,
        Status.ENDED,
        findings,
        openAttempts,
        unlistedAgents,
        List.of(),
        inventory,
        intactCampaignIds);
  }

  /**
   * Returns the agents' copy. With the inventory, their listings would be quadratic in its size.
   */
  public CampaignManifest withoutInventory() {
    return new CampaignManifest(
        campaignId,
        planDigest,
        labels,
        outputDirectory,
        deadlineMillis,
        generation,
        sequenceNumber,
        status,
        findings,
        openAttempts,
        unlistedAgents,
        collectedAttemptIds,
        List.of(),
        intactCampaignIds);
  }

  public boolean isNewerThan(CampaignManifest other) {
    return generation == other.generation
        ? sequenceNumber > other.sequenceNumber
        : generation > other.generation;
  }

  /**
   * Returns whether the end of {@code later} allows the deletion of this campaign's attempts. One
   * disk may have held both directories, so a campaign at another path remains for {@link
   * #FINDING_RETENTION} unless it has no findings and an intact disk. A generation is its
   * coordinator's start in epoch milliseconds.
   */
  public boolean isSupersededBy(CampaignManifest later) {
    return status == Status.DEADLINE_REACHED
        && later.isNewerThan(this)
        && ((findings.isEmpty() && later.intactCampaignIds.contains(campaignId))
            || outputDirectory.equals(later.outputDirectory)
            || isExpiredAt(later.generation));
  }

  public boolean isExpiredAt(long laterGeneration) {
    return laterGeneration - generation > FINDING_RETENTION.toMillis();
  }

  /** Returns the later of two copies, with the findings of both. */
  public CampaignManifest mergeWith(CampaignManifest other) {
    CampaignManifest latest = other.isNewerThan(this) ? other : this;
    Map<String, Finding> merged = new HashMap<>(findings);
    other.findings.forEach(
        (attemptId, finding) -> merged.merge(attemptId, finding, Finding::mergeWith));
    return new CampaignManifest(
        campaignId,
        planDigest,
        labels,
        latest.outputDirectory,
        latest.deadlineMillis,
        latest.generation,
        latest.sequenceNumber,
        latest.status,
        merged,
        latest.openAttempts,
        latest.unlistedAgents,
        latest.collectedAttemptIds,
        Stream.concat(inventory.stream(), other.inventory.stream()).distinct().toList(),
        latest.intactCampaignIds);
  }
}
