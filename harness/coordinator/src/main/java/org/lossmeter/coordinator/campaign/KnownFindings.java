package org.lossmeter.coordinator.campaign;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.lossmeter.common.Numbers;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.rules.campaign.AttemptRules;

/**
 * What any coordinator of a campaign has seen against zero loss, by attempt ID. A result that lacks
 * one of these findings is no answer. No I/O; not thread-safe.
 */
final class KnownFindings {
  private final Map<String, CampaignManifest.Finding> findings = new LinkedHashMap<>();

  static CampaignManifest.Severity assessSeverity(AttemptSummary attempt) {
    if (AttemptRules.hasMissingAck(attempt)) {
      return CampaignManifest.Severity.MISSING_ACK;
    }
    if (AttemptRules.isUnresolved(attempt) || attempt.hasFailedCalibration()) {
      return CampaignManifest.Severity.UNRESOLVED;
    }
    return attempt.evidence().rounds().uncovered() > 0
        ? CampaignManifest.Severity.UNCOVERED
        : CampaignManifest.Severity.NONE;
  }

  static long countLost(AttemptSummary attempt) {
    return ProfileView.sumLossBounds(attempt).lower();
  }

  static String describeFinding(CampaignManifest.Finding finding) {
    return finding.lostCount() > 0
        ? "lost " + Numbers.formatCount(finding.lostCount(), "acknowledged write")
        : "has a finding";
  }

  void addFinding(String attemptId, CampaignManifest.Finding finding) {
    findings.merge(attemptId, finding, CampaignManifest.Finding::mergeWith);
  }

  /**
   * The expected loss of a control or a calibration is no finding.
   *
   * @param revision see {@link AttemptDirectory#readRevision}; unused if {@code attempt} has counts
   */
  void addAttempt(String trialId, Expectation expectation, AttemptSummary attempt, long revision) {
    if (attempt.attemptId() != null
        && (expectation == Expectation.ZERO_LOSS || attempt.hasFailedCalibration())) {
      addFinding(
          attempt.attemptId(),
          new CampaignManifest.Finding(
              trialId,
              assessSeverity(attempt),
              countLost(attempt),
              attempt.counts() == null ? revision : CampaignManifest.Finding.FINAL_REVISION));
    }
  }

  /** Returns a copy of the findings that no later evidence has withdrawn, oldest first. */
  Map<String, CampaignManifest.Finding> getFindings() {
    Map<String, CampaignManifest.Finding> standing = new LinkedHashMap<>(findings);
    standing.values().removeIf(finding -> finding.severity() == CampaignManifest.Severity.NONE);
    return standing;
  }

  /**
   * Returns the findings that {@code attempts} do not show. A valid result supersedes a finding.
   */
  Map<String, CampaignManifest.Finding> listOmitted(Collection<AttemptSummary> attempts) {
    Map<String, CampaignManifest.Finding> omitted = getFindings();
    for (AttemptSummary attempt : attempts) {
      CampaignManifest.Finding finding = findings.get(attempt.attemptId());
      if (finding != null
          && (attempt.counts() != null
              || (countLost(attempt) >= finding.lostCount()
                  && assessSeverity(attempt).compareTo(finding.severity()) >= 0))) {
        omitted.remove(attempt.attemptId());
      }
    }
    return omitted;
  }
}
