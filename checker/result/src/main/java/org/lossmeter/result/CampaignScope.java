package org.lossmeter.result;

import java.util.List;

/**
 * The campaigns that an answer covers, and those that it knows of and does not cover.
 *
 * @param unsealedIds the part of {@code includedIds} whose attempts may still find a loss
 * @param missingIds unsealed or uncollected campaigns that are neither included nor excluded
 * @param excludedIds campaigns that the user chose to omit
 * @param knownLosses losses of the campaigns that are not included
 */
public record CampaignScope(
    List<String> includedIds,
    List<String> unsealedIds,
    List<String> missingIds,
    List<String> excludedIds,
    List<KnownLoss> knownLosses) {
  public CampaignScope {
    includedIds = List.copyOf(includedIds);
    unsealedIds = List.copyOf(unsealedIds);
    missingIds = List.copyOf(missingIds);
    excludedIds = List.copyOf(excludedIds);
    knownLosses = List.copyOf(knownLosses);
  }

  /** Returns the scope of a pool that knows of no other campaign. */
  public static CampaignScope of(List<String> includedIds, List<String> unsealedIds) {
    return new CampaignScope(includedIds, unsealedIds, List.of(), List.of(), List.of());
  }
}
