package org.lossmeter.rules.campaign;

import java.util.List;

/**
 * One planned trial and all its attempts, in the order in which they ran.
 *
 * @param settingsDigest identifies the trial's settings without its seed
 * @param buildVersion the build that planned the trial; each attempt states the build that ran it
 */
public record TrialSummary(
    String campaignId,
    String trialId,
    String profile,
    String fault,
    Expectation expectation,
    String settingsDigest,
    String buildVersion,
    List<AttemptSummary> attempts) {

  public TrialSummary {
    attempts = List.copyOf(attempts);
  }

  public static List<AttemptSummary> listAttempts(List<TrialSummary> trials) {
    return trials.stream().flatMap(trial -> trial.attempts.stream()).toList();
  }

  public TrialSummary withAttempts(List<AttemptSummary> newAttempts) {
    return new TrialSummary(
        campaignId,
        trialId,
        profile,
        fault,
        expectation,
        settingsDigest,
        buildVersion,
        newAttempts);
  }

  public boolean hasConclusiveAttempt() {
    return attempts.stream().anyMatch(attempt -> attempt.verdict().isConclusive());
  }
}
