package org.lossmeter.coordinator.campaign;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.AttemptSummary;

/**
 * Chooses one rate for each profile with {@code load.rate: auto}: the first that an attempt
 * measured and then sustained up to its fault. Not thread-safe.
 */
final class MeasuredRates {
  private static final Set<Reason> UNSUSTAINED_REASONS =
      Set.of(Reason.INSUFFICIENT_ACKS, Reason.NO_ACKS_BEFORE_FAULT, Reason.UNDER_LOAD);

  private final Map<String, Long> ratesByProfile = new HashMap<>();

  void recordAttempt(CampaignTrial trial, AttemptSummary attempt) {
    Long rate = attempt.evidence().measuredRate();
    if (rate != null
        && (attempt.counts() != null || attempt.evidence().finishedPart() != null)
        && attempt.evidence().faultBegan()
        && Collections.disjoint(attempt.reasons(), UNSUSTAINED_REASONS)) {
      ratesByProfile.putIfAbsent(trial.profile(), rate);
    }
  }

  /** Returns {@code trial} with its profile's rate, or unchanged if there is none yet. */
  CampaignTrial applyRate(CampaignTrial trial) {
    Long rate = ratesByProfile.get(trial.profile());
    return rate == null ? trial : trial.withRate(rate);
  }
}
