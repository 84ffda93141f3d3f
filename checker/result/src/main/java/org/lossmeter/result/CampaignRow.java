package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.soabase.recordbuilder.core.RecordBuilder;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;

/**
 * The evidence for one profile and fault, under identical settings, servers and build.
 *
 * @param variant see {@link ProfileSummary#variant()}
 * @param faultLabel {@code fault} with the settings that distinguish it from another of its type;
 *     null if there is no other
 * @param unplannedDatabaseFault true for the separate row of losses that had an unplanned fault
 * @param lossProbabilityBound the one-sided 95% upper bound on the probability that one injection
 *     of the fault loses writes, with each unresolved or uncovered round taken as a loss. It holds
 *     at every look, and for rounds within the profile's correlation; null without a conclusive
 *     round, and for an unplanned row, which holds only losses and so is no sample
 * @param failoverLossProbabilityBound the same without the recoveries
 * @param trialLossProbabilityBound the same for a whole trial, at any correlation of its rounds
 * @param repeatedSeeds conclusive attempts that have the seed of an earlier one
 * @param sharedUncoveredRounds uncovered rounds of other variants that may have run on this row's
 *     servers. The bounds take them as losses, and {@code totals} omits them
 * @param controlProof whether any profile lost writes under this fault on this type of database
 * @param controlPlanned whether a control runs this fault on this type of database
 * @param unprovenAccepted whether {@code accept_unproven} waives a proof that the fault lacks
 */
@RecordBuilder
public record CampaignRow(
    String profile,
    @Nullable Integer variant,
    String fault,
    @Nullable String faultLabel,
    Expectation expectation,
    String settingsDigest,
    String buildVersion,
    boolean unplannedDatabaseFault,
    @JsonUnwrapped CampaignTotals totals,
    @Nullable WindowSummary worstWindow,
    @Nullable Double lossProbabilityBound,
    @Nullable Double failoverLossProbabilityBound,
    @Nullable Double trialLossProbabilityBound,
    int roundsPerTrial,
    int repeatedSeeds,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int sharedUncoveredRounds,
    ControlProof controlProof,
    boolean controlPlanned,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unprovenAccepted)
    implements CampaignRowBuilder.With {
  public String formatFault() {
    return faultLabel == null ? fault : faultLabel;
  }

  /** Returns whether the fault needs a proof for a yes, and has none. */
  public boolean lacksRequiredProof() {
    return controlProof != ControlProof.PROVEN && !unprovenAccepted;
  }

  /** Returns the inconclusive rounds that the bounds take as losses. */
  public int countAssumedLosses() {
    return totals.countAssumedLosses() + sharedUncoveredRounds;
  }

  public @Nullable LossBounds lossBounds() {
    return totals.lossBounds();
  }
}
