package org.lossmeter.control;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What every agent of a campaign stores about it, whether or not it runs one of its attempts. It
 * outlasts the attempts and the coordinator's disk.
 *
 * @param labels the campaign's identity, as its attempts carry it
 * @param outputDirectory a path on the coordinator's machine; no agent opens it
 * @param generation that of the coordinator that set {@code status}
 * @param findings by attempt ID, what a rebuilt campaign must not omit
 */
public record CampaignMarker(
    String campaignId,
    String planDigest,
    Map<String, String> labels,
    String outputDirectory,
    long generation,
    Status status,
    Map<String, Finding> findings) {

  /** Within one generation, the status only advances. */
  public enum Status {
    /** The campaign runs, or was interrupted. */
    OPEN,

    /** It ran all its trials or reached its deadline, so the agents' copies are not needed. */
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

  public CampaignMarker {
    findings = Map.copyOf(findings);
  }

  /** Returns the later of two copies, with the findings of both. */
  public CampaignMarker mergeWith(CampaignMarker other) {
    CampaignMarker latest =
        Collections.max(
            List.of(this, other),
            Comparator.comparingLong(CampaignMarker::generation)
                .thenComparing(CampaignMarker::status));
    Map<String, Finding> merged = new HashMap<>(findings);
    other.findings.forEach(
        (attemptId, finding) -> merged.merge(attemptId, finding, Finding::mergeWith));
    return new CampaignMarker(
        campaignId,
        planDigest,
        labels,
        latest.outputDirectory,
        latest.generation,
        latest.status,
        merged);
  }
}
