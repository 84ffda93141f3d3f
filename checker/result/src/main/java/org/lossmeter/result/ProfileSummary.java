package org.lossmeter.result;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The trials of one profile that share a build, the servers' reported versions and settings, the
 * clients' commit contract, and all settings other than the fault and the seed.
 *
 * @param variant a number from 1 if several summaries have this {@code name}, else null
 * @param servers null if no attempt observed them
 * @param correlation the correlation between the rounds of one trial that the rows' bounds allow
 * @param blockingProfiles the other profiles and variants with a loss or an unresolved round on a
 *     system that may be this one
 * @param blockingLosses the same for the losses of campaigns outside the pool
 * @param matchingUnresolved the same for their unresolved rounds, including the excluded ones
 */
@RecordBuilder
public record ProfileSummary(
    String name,
    @Nullable Integer variant,
    Expectation expectation,
    String buildVersion,
    @Nullable ServerSummary servers,
    double correlation,
    List<TrialSummary> trials,
    CampaignTotals totals,
    List<CampaignRow> rows,
    List<ProfileFinding> findings,
    List<Reference> blockingProfiles,
    List<KnownLoss> blockingLosses,
    List<UnresolvedFinding> matchingUnresolved)
    implements ProfileSummaryBuilder.With {

  /** Identifies a profile of the same pool. */
  public record Reference(String name, @Nullable Integer variant) {}

  public boolean isUnderTest() {
    return expectation == Expectation.ZERO_LOSS;
  }

  public boolean hasLegacyFormat() {
    return listAttempts().stream().anyMatch(attempt -> attempt.evidence().legacyFormat());
  }

  public boolean hasFinding(ProfileFinding.Kind kind) {
    return findings.stream().anyMatch(finding -> finding.kind() == kind);
  }

  /** Returns the trials with the settings of {@code row}. */
  public List<TrialSummary> listTrials(CampaignRow row) {
    return trials.stream()
        .filter(trial -> trial.settingsDigest().equals(row.settingsDigest()))
        .toList();
  }

  public List<AttemptSummary> listAttempts() {
    return TrialSummary.listAttempts(trials);
  }
}
