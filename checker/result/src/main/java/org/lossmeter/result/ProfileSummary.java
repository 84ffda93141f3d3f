package org.lossmeter.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The trials of one profile that share a build, the servers' reported versions and settings, and
 * all settings other than the fault and the seed.
 *
 * @param variant a number from 1 if several summaries have this {@code name}, else null
 * @param planIndex equal for the variants that differ only in what their attempts observed
 * @param servers null if no attempt observed them
 */
public record ProfileSummary(
    String name,
    @Nullable Integer variant,
    int planIndex,
    Expectation expectation,
    String buildVersion,
    @Nullable ServerSummary servers,
    List<TrialSummary> trials,
    CampaignTotals totals,
    List<CampaignRow> rows,
    List<ProfileFinding> findings) {

  /** Takes the profile's name, variant, expectation and build from its {@code rows}. */
  public static ProfileSummary of(
      List<CampaignRow> rows,
      int planIndex,
      @Nullable ServerSummary servers,
      List<TrialSummary> trials,
      CampaignTotals totals,
      List<ProfileFinding> findings) {
    CampaignRow row = rows.get(0);
    return new ProfileSummary(
        row.profile(),
        row.variant(),
        planIndex,
        row.expectation(),
        row.buildVersion(),
        servers,
        trials,
        totals,
        rows,
        findings);
  }

  public boolean isUnderTest() {
    return expectation == Expectation.ZERO_LOSS;
  }

  public boolean hasLegacyFormat() {
    return listAttempts().stream().anyMatch(attempt -> attempt.evidence().legacyFormat());
  }

  public List<AttemptSummary> listAttempts() {
    return TrialSummary.listAttempts(trials);
  }
}
