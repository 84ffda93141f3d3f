package org.lossmeter.coordinator.campaign;

import java.util.HashSet;
import java.util.Set;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.rules.campaign.AttemptRules;

/**
 * Decides when {@code campaign.json} is rewritten. Its size grows with the number of trials, so a
 * large campaign batches attempts to keep the total I/O linear. Not thread-safe.
 */
final class RewritePolicy {
  private static final int MAX_BATCH_COUNT = 500;

  /** Everything about an attempt that can turn a profile's verdict or answer for the worse. */
  private record Outcome(
      String profile, boolean missingAck, boolean unresolved, boolean miscalibrated) {}

  private final int batchSize;
  private final Set<Outcome> knownOutcomes = new HashSet<>();
  private int unwrittenCount;
  private boolean newOutcome;

  RewritePolicy(int plannedTrialCount) {
    batchSize = Math.max(1, (plannedTrialCount + MAX_BATCH_COUNT - 1) / MAX_BATCH_COUNT);
  }

  void recordAttempt(String profile, AttemptSummary attempt) {
    unwrittenCount++;
    newOutcome |=
        knownOutcomes.add(
            new Outcome(
                profile,
                AttemptRules.hasMissingAck(attempt),
                AttemptRules.isUnresolved(attempt),
                attempt.hasFailedCalibration()));
  }

  /** A profile's first loss or unresolved attempt does not wait for its batch. */
  boolean isRewriteDue() {
    return newOutcome || unwrittenCount >= batchSize;
  }

  void recordRewrite() {
    unwrittenCount = 0;
    newOutcome = false;
  }
}
