package org.lossmeter.coordinator.campaign;

import java.util.List;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;

/** Summaries of attempts that have no recording. */
final class AttemptSummaries {
  static final String DIRECTORY = "trials/attempt";
  static final String DIGEST = "digest";

  private AttemptSummaries() {}

  static AttemptSummary createSummary(Verdict verdict) {
    return createSummary(verdict, AttemptEvidence.NONE);
  }

  /** The detail claims an interruption, which only {@code evidence} may establish. */
  static AttemptSummary createSummary(Verdict verdict, AttemptEvidence evidence) {
    int lost = verdict == Verdict.LOSS ? 1 : 0;
    Counts counts =
        verdict == Verdict.INVALID
            ? null
            : new Counts(lost, 0, lost, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    return new AttemptSummary(
        DIRECTORY,
        null,
        null,
        null,
        DIGEST,
        verdict,
        List.of(),
        List.of("the attempt was interrupted by a signal"),
        counts,
        counts == null ? null : VerdictRules.computeLossBounds(counts),
        null,
        null,
        evidence,
        Diagnosis.NONE,
        List.of());
  }
}
