package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;

/** Decides what a trial's evidence supports. Absent evidence counts against zero loss. */
public final class VerdictRules {

  private VerdictRules() {}

  /** Returns why no count of {@code trial} can be trusted, if that is so. */
  public static Optional<Invalidity> findInvalidity(TrialRecord trial) {
    if (trial.invalidity() != null) {
      return Optional.of(trial.invalidity());
    }
    SealEvidence seal = trial.seal();
    if (seal == null) {
      return Optional.of(
          new Invalidity(
              Reason.LEDGER_MAJORITY_LOST,
              "the recording has no evidence that a majority sealed the ledger"));
    }
    if (seal.longestQuorumGapMillis() > seal.quorumTimeoutMillis()) {
      return Optional.of(
          new Invalidity(
              Reason.LEDGER_MAJORITY_LOST,
              String.format(
                  Locale.ROOT,
                  "no ledger majority was in contact for %d ms; ledger.quorum_timeout is %d ms",
                  seal.longestQuorumGapMillis(),
                  seal.quorumTimeoutMillis())));
    }
    return Optional.empty();
  }

  /** Returns each reason why a valid trial cannot support zero loss, with a description. */
  public static SortedMap<Reason, String> findReasons(
      Recording recording, Counts counts, List<Anomaly> anomalies) {
    SortedMap<Reason, String> reasons = findCountReasons(counts, anomalies);
    if (recording.trial().hasFormat1()) {
      Format1Rules.checkEvidence(recording.trial(), counts, reasons);
    } else {
      EvidenceRules.checkEvidence(recording, reasons);
    }
    return reasons;
  }

  private static SortedMap<Reason, String> findCountReasons(
      Counts counts, List<Anomaly> anomalies) {
    SortedMap<Reason, String> reasons = new TreeMap<>();
    if (counts.uncoveredAbsent() > 0) {
      reasons.put(
          Reason.UNCOVERED_ABSENT,
          "no outcome was recorded for "
              + Numbers.formatCount(counts.uncoveredAbsent(), "absent write")
              + ", which may have been acknowledged");
    }
    if (!anomalies.isEmpty()) {
      reasons.put(
          Reason.ANOMALY,
          anomalies.stream()
              .map(
                  anomaly -> Numbers.formatCount(anomaly.count()) + " " + anomaly.kind().getLabel())
              .collect(Collectors.joining(", ", "the final read found ", "")));
    }
    return reasons;
  }

  /** Returns the verdict of a valid trial. */
  public static Verdict decideVerdict(Counts counts, Set<Reason> reasons) {
    if (counts.lost() > 0) {
      return Verdict.LOSS;
    }
    return reasons.isEmpty() && counts.computeLossBounds().upper() == 0
        ? Verdict.ZERO_LOSS
        : Verdict.INCONCLUSIVE;
  }
}
