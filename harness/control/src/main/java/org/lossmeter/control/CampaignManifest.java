package org.lossmeter.control;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.Fingerprint;

/**
 * What every agent of a campaign stores about it, whether or not it runs one of its attempts. It
 * outlasts the attempts and the coordinator's disk. Of one that 0.3.0 wrote, only the findings,
 * {@code collectedAttemptIds} and {@code outputDirectory} still have an effect.
 *
 * @param labels the campaign's identity, as its attempts carry it
 * @param generation that of the coordinator that wrote it
 * @param sequenceNumber orders the manifests of one generation
 * @param seals those of the campaign and its follow-ups, in order
 * @param open whether the campaign, or its latest follow-up, has no seal
 * @param findings by attempt ID, what a rebuilt campaign must not omit
 * @param fingerprints by {@link Finding#fingerprintDigest}
 * @param openAttempts the attempts that may have started, and that no coordinator has seen end
 * @param uncountedAttemptIds the attempts that ended without counts, for which a returning machine
 *     may still hold a recording
 * @param collectedAttemptIds after a seal, the attempts that the agents keep only for a rebuild
 * @param unlistedAgents the agents that have not listed their attempts since a rebuild, and may
 *     hold one that {@code openAttempts} omits
 * @param historyMissing whether the campaign was resumed from a directory that may be a backup,
 *     without an inventory or an intact copy elsewhere
 * @param inventory in the coordinator's copies, the agents of all of the campaign's runs
 * @param outputDirectory a path on the coordinator's machine; null unless 0.3.0 wrote the manifest
 */
@RecordBuilder
@JsonIgnoreProperties(ignoreUnknown = true)
public record CampaignManifest(
    String campaignId,
    String planDigest,
    Map<String, String> labels,
    long generation,
    long sequenceNumber,
    List<CampaignSeal> seals,
    boolean open,
    Map<String, Finding> findings,
    Map<String, Fingerprint> fingerprints,
    List<OpenAttempt> openAttempts,
    List<String> uncountedAttemptIds,
    List<String> collectedAttemptIds,
    List<Endpoint> unlistedAgents,
    boolean historyMissing,
    List<Endpoint> inventory,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String outputDirectory)
    implements CampaignManifestBuilder.With {

  /** The label that holds an attempt's {@code campaignId}. */
  public static final String ID_LABEL = "campaign_id";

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
   * @param severity {@code NONE} for a withdrawn finding, and for a control's loss
   * @param lostCount the attempt's lower loss bound
   * @param revision grows with the evidence, which can also withdraw a running attempt's finding
   * @param fingerprintDigest identifies the system that lacks an ack or has an unresolved round;
   *     null for any other finding, for an unresolved round that 0.4.0 recorded, and in 0.3.0
   * @param calibration whether the finding is a failed calibration; false if 0.4.0 recorded it
   */
  public record Finding(
      String trialId,
      Severity severity,
      long lostCount,
      long revision,
      @Nullable String fingerprintDigest,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean calibration) {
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
          revision,
          other.fingerprintDigest != null ? other.fingerprintDigest : fingerprintDigest,
          calibration || other.calibration);
    }

    /** Lets anything prevail that the campaign's own coordinator collects. */
    public Finding markUncollected() {
      return new Finding(
          trialId, severity, lostCount, /* revision= */ -1, fingerprintDigest, calibration);
    }

    public boolean hasUnresolvedRound() {
      return severity == Severity.UNRESOLVED && !calibration;
    }

    /**
     * Returns whether this is a loss or an unresolved round without a {@code fingerprintDigest}.
     */
    public boolean lacksFingerprint() {
      return fingerprintDigest == null
          && !calibration
          && severity.compareTo(Severity.UNRESOLVED) >= 0;
    }

    /** Returns whether this shows more than {@code other}, which is null if nothing was found. */
    public boolean exceedsFinding(@Nullable Finding other) {
      return other == null
          ? severity != Severity.NONE
          : severity.compareTo(other.severity) > 0 || lostCount > other.lostCount;
    }
  }

  /**
   * An attempt whose ledger's machines may hold a finding that no other machine knows.
   *
   * @param ledgerPlacement agent address by ledger node
   */
  public record OpenAttempt(
      String attemptId, String trialId, int number, Map<String, String> ledgerPlacement) {}

  /**
   * Stands for a manifest in an agent's listing, which covers every campaign that it has known.
   *
   * @param hasLoss see {@link #hasLossOrUnresolvedRound}
   * @param damaged whether the agent cannot read its copy
   */
  public record Version(
      String campaignId,
      long generation,
      long sequenceNumber,
      boolean open,
      boolean hasLoss,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean damaged) {
    public static final Comparator<Version> ORDER =
        Comparator.comparingLong(Version::generation).thenComparingLong(Version::sequenceNumber);

    public static Version createDamaged(String campaignId) {
      return new Version(
          campaignId, 0, 0, /* open= */ true, /* hasLoss= */ true, /* damaged= */ true);
    }
  }

  public CampaignManifest {
    findings = Map.copyOf(findings);
    fingerprints = Map.copyOf(Objects.requireNonNullElse(fingerprints, Map.of()));
    seals = List.copyOf(Objects.requireNonNullElse(seals, List.of()));
    openAttempts = List.copyOf(openAttempts);
    uncountedAttemptIds = List.copyOf(Objects.requireNonNullElse(uncountedAttemptIds, List.of()));
    collectedAttemptIds = List.copyOf(Objects.requireNonNullElse(collectedAttemptIds, List.of()));
    unlistedAgents = List.copyOf(Objects.requireNonNullElse(unlistedAgents, List.of()));
    inventory = List.copyOf(Objects.requireNonNullElse(inventory, List.of()));
  }

  /** Returns the manifest of a campaign that has started no attempt. Every other one is newer. */
  public static CampaignManifest createInitial(
      String campaignId, String planDigest, Map<String, String> labels) {
    return CampaignManifestBuilder.builder()
        .campaignId(campaignId)
        .planDigest(planDigest)
        .labels(labels)
        .open(true)
        .findings(Map.of())
        .openAttempts(List.of())
        .build();
  }

  public Version toVersion() {
    return new Version(
        campaignId,
        generation,
        sequenceNumber,
        open,
        hasLossOrUnresolvedRound(),
        /* damaged= */ false);
  }

  /** Returns whether a finding may count against other campaigns. */
  public boolean hasLossOrUnresolvedRound() {
    return findings.values().stream()
        .anyMatch(finding -> finding.fingerprintDigest() != null || concernsAnySystem(finding));
  }

  /** In a manifest of 0.4.0, a loss without a fingerprint is that of a failed calibration. */
  public boolean concernsAnySystem(Finding finding) {
    return finding.lacksFingerprint() && (finding.hasUnresolvedRound() || outputDirectory != null);
  }

  /** Returns the attempts whose recordings a seal covers. */
  public List<String> listSealedRecordings() {
    return collectedAttemptIds.stream()
        .filter(attemptId -> !uncountedAttemptIds.contains(attemptId))
        .toList();
  }

  public boolean isNewerThan(CampaignManifest other) {
    return Version.ORDER.compare(toVersion(), other.toVersion()) > 0;
  }

  /** Returns the later of two copies, with the findings and the seals of both. */
  public CampaignManifest mergeWith(CampaignManifest other) {
    CampaignManifest latest = other.isNewerThan(this) ? other : this;
    CampaignManifest earlier = other.isNewerThan(this) ? this : other;
    Map<String, Finding> mergedFindings = new HashMap<>(earlier.findings);
    latest.findings.forEach(
        (attemptId, finding) -> mergedFindings.merge(attemptId, finding, Finding::mergeWith));
    Map<String, Fingerprint> mergedFingerprints = new HashMap<>(fingerprints);
    mergedFingerprints.putAll(other.fingerprints);
    boolean missedSeal = earlier.seals.size() > latest.seals.size();
    return latest
        .with()
        .seals(missedSeal ? earlier.seals : latest.seals)
        .open(latest.open || missedSeal)
        .findings(mergedFindings)
        .fingerprints(mergedFingerprints)
        .inventory(Stream.concat(inventory.stream(), other.inventory.stream()).distinct().toList())
        .build();
  }
}
