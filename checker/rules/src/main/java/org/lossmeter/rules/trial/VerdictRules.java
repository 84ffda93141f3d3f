package org.lossmeter.rules.trial;

import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Verdict;

/** Decides whether counts can be trusted, and what they support. */
public final class VerdictRules {
  private VerdictRules() {}

  /** Returns why no count of {@code trial} can be trusted, if that is so. */
  public static Optional<Invalidity> findInvalidity(TrialRecord trial) {
    SealEvidence seal = trial.seal();
    if (trial.invalidity() == null && !hasKeptMajority(seal)) {
      return Optional.of(Invalidity.describeLostMajority(seal));
    }
    return Optional.ofNullable(trial.invalidity());
  }

  static boolean hasKeptMajority(@Nullable SealEvidence seal) {
    return seal != null && seal.longestQuorumGapMillis() <= seal.quorumTimeoutMillis();
  }

  /** Returns the bounds that the reads give. They hold only if every primary was verified. */
  public static LossBounds computeLossBounds(Counts counts) {
    return computeLossBounds(counts, 0);
  }

  /** {@code unverifiedCount} is the number of {@link UnverifiedAcks}. */
  static LossBounds computeLossBounds(Counts counts, long unverifiedCount) {
    long absentCount = counts.lost() + counts.acknowledgedLogOnly() + counts.uncoveredAbsent();
    return new LossBounds(counts.lost(), absentCount + unverifiedCount);
  }

  /** Returns the verdict of a valid trial, or of one of its rounds. */
  public static Verdict decideVerdict(Counts counts, Collection<Reason> reasons) {
    if (counts.lost() > 0) {
      return Verdict.LOSS;
    }
    boolean proven = reasons.isEmpty() && computeLossBounds(counts).upper() == 0;
    return proven ? Verdict.ZERO_LOSS : Verdict.INCONCLUSIVE;
  }
}
