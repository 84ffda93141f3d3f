package org.lossmeter.agent.service;

import java.util.List;
import java.util.function.Supplier;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.recording.RoundFindings;

/** Decides whether an agent's copy of a sealed campaign's attempt may be deleted. */
final class EvictionCheck {
  private EvictionCheck() {}

  /**
   * The coordinator may have collected an attempt without counts while this machine was cut off, so
   * its copy stays if it shows more than {@code manifest}.
   *
   * @param rounds judges the copy's segments
   */
  static boolean mayEvict(
      CampaignManifest manifest, AttemptListing copy, Supplier<List<RoundFindings>> rounds) {
    CampaignManifest.Finding known = manifest.findings().get(copy.attemptId());
    if (!manifest.uncountedAttemptIds().contains(copy.attemptId())
        || (known != null && known.revision() == CampaignManifest.Finding.FINAL_REVISION)) {
      return true;
    }
    if (copy.committedDigest() != null) {
      return false;
    }
    List<RoundFindings> found = rounds.get();
    long lostCount = RoundFindings.sumLossBounds(found).lower();
    if (lostCount > 0 || found.stream().anyMatch(round -> round.acknowledgedLogOnly() > 0)) {
      // A control's loss has no severity.
      return known != null
          && known.lostCount() >= lostCount
          && (known.severity() == CampaignManifest.Severity.MISSING_ACK
              || (known.severity() == CampaignManifest.Severity.NONE
                  && known.fingerprintDigest() != null));
    }
    return found.stream().noneMatch(RoundFindings::hasFinding)
        || (known != null && known.severity().compareTo(CampaignManifest.Severity.UNRESOLVED) >= 0);
  }
}
