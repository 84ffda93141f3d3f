package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * The campaigns that an answer covers, and those that it knows of and does not cover.
 *
 * @param unsealedIds the part of {@code includedIds} whose attempts may still find a loss
 * @param missingIds unsealed or uncollected campaigns that are neither included nor excluded
 * @param excludedIds campaigns that the user chose to omit
 * @param knownLosses losses of the campaigns that are not included
 * @param knownUnresolved the unresolved rounds of those campaigns
 */
public record CampaignScope(
    List<String> includedIds,
    List<String> unsealedIds,
    List<String> missingIds,
    List<String> excludedIds,
    List<KnownLoss> knownLosses,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<UnresolvedFinding> knownUnresolved) {
  public CampaignScope {
    includedIds = List.copyOf(includedIds);
    unsealedIds = List.copyOf(unsealedIds);
    missingIds = List.copyOf(missingIds);
    excludedIds = List.copyOf(excludedIds);
    knownLosses = List.copyOf(knownLosses);
    knownUnresolved = List.copyOf(Objects.requireNonNullElse(knownUnresolved, List.of()));
  }

  public CampaignScope(
      List<String> includedIds,
      List<String> unsealedIds,
      List<String> missingIds,
      List<String> excludedIds,
      List<KnownLoss> knownLosses) {
    this(includedIds, unsealedIds, missingIds, excludedIds, knownLosses, List.of());
  }

  /** Returns the scope of a pool that knows of no other campaign. */
  public static CampaignScope of(List<String> includedIds, List<String> unsealedIds) {
    return new CampaignScope(includedIds, unsealedIds, List.of(), List.of(), List.of());
  }
}
