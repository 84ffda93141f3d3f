package org.lossmeter.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The properties that identify a {@link CampaignRow}. */
public record RowKey(
    String profile,
    @Nullable Integer variant,
    String fault,
    Expectation expectation,
    String settingsDigest,
    String buildVersion,
    boolean unplanned) {
  public static RowKey of(TrialSummary trial, @Nullable Integer variant, String buildVersion) {
    return new RowKey(
        trial.profile(),
        variant,
        trial.fault(),
        trial.expectation(),
        trial.settingsDigest(),
        buildVersion,
        false);
  }

  public RowKey withUnplanned(boolean newUnplanned) {
    return new RowKey(
        profile, variant, fault, expectation, settingsDigest, buildVersion, newUnplanned);
  }

  /**
   * Adds the descriptive properties of {@code trials} to the row's totals and bounds. The row has
   * no proof yet.
   */
  public CampaignRow createRow(
      List<TrialSummary> trials,
      CampaignTotals totals,
      @Nullable Double roundBound,
      @Nullable Double failoverBound,
      @Nullable Double trialBound,
      int sharedUncoveredRounds) {
    return new CampaignRow(
        profile,
        variant,
        fault,
        /* faultLabel= */ null,
        expectation,
        settingsDigest,
        buildVersion,
        unplanned,
        totals,
        TrialSummary.findWorstWindow(trials),
        roundBound,
        failoverBound,
        trialBound,
        TrialSummary.countRoundsPerTrial(trials),
        TrialSummary.countRepeatedSeeds(trials),
        sharedUncoveredRounds,
        ControlProof.NO_CONTROL,
        /* controlPlanned= */ false,
        /* unprovenAccepted= */ false);
  }
}
