package org.lossmeter.rules.trial;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.result.Counts;
import org.lossmeter.result.WriteClass;

/** Assigns each issued write to one {@link WriteClass}. Callers must not modify its sets. */
public final class Classification {
  private final Map<Outcome, IdentitySet> identitiesByOutcome = new EnumMap<>(Outcome.class);
  private final Outcomes outcomes;
  private final IdentitySet present;
  private final IdentitySet logOnly;
  private final IdentitySet lost;
  private final IdentitySet indeterminate;

  /** The bounds that the reads under load give without the final read. */
  final LossBounds roundLoss;

  /** Classifies the writes. The caller checks that the trial is valid before using the classes. */
  public Classification(Rounds rounds) {
    outcomes = rounds.recording.outcomes();
    IdentitySet acknowledged = getIdentities(Outcome.ACKNOWLEDGED);
    // Absent means not in a read's state, and missing means in neither its state nor its log.
    IdentitySet absent = new IdentitySet();
    IdentitySet missing = new IdentitySet();
    for (Rounds.Read read : rounds.reads) {
      IdentitySet absentFromRead = read.covered().subtract(read.rows().state().valid());
      absent.addRanges(absentFromRead);
      missing.addRanges(absentFromRead.subtract(read.rows().log().valid()));
    }
    // A write that may have been acknowledged stays absent. Any other may have been in flight.
    IdentitySet promised = acknowledged.union(getIdentities(Outcome.UNCOVERED));
    absent = absent.intersect(promised);
    missing = missing.intersect(promised);
    roundLoss =
        new LossBounds(missing.intersect(acknowledged).getCardinality(), absent.getCardinality());

    IdentitySet finallyAbsent = outcomes.getIssued().subtract(rounds.recording.state().valid());
    absent = absent.union(finallyAbsent);
    missing = missing.union(finallyAbsent.subtract(rounds.recording.log().valid()));
    present = outcomes.getIssued().subtract(absent);
    logOnly = absent.subtract(missing);
    lost = missing.intersect(acknowledged);
    indeterminate = absent.subtract(acknowledged).union(logOnly);
  }

  public IdentitySet getIdentities(WriteClass writeClass) {
    return switch (writeClass) {
      case PRESENT -> present;
      case LOST -> lost;
      case INDETERMINATE -> indeterminate;
    };
  }

  public IdentitySet getIdentities(Outcome outcome) {
    return identitiesByOutcome.computeIfAbsent(outcome, outcomes::getIdentities);
  }

  /** Returns the indeterminate writes that are in the log. */
  public IdentitySet getLogOnly() {
    return logOnly;
  }

  /**
   * Counts the writes of several groups; {@code countByGroup} gives a set's size in each group.
   * Each field comes from its own set, so that {@link Counts} checks the partition.
   */
  List<Counts> countWrites(Function<IdentitySet, LongStream> countByGroup) {
    Stream<IdentitySet> cells =
        Stream.of(Outcome.values())
            .flatMap(outcome -> listColumns(outcome).map(getIdentities(outcome)::intersect));
    Stream<IdentitySet> totals = Stream.of(outcomes.getIssued(), present, lost, indeterminate);
    return Counts.ofGroups(Stream.concat(totals, cells).map(countByGroup));
  }

  private Stream<IdentitySet> listColumns(Outcome outcome) {
    return outcome == Outcome.ACKNOWLEDGED
        ? Stream.of(present, logOnly)
        : Stream.of(present, indeterminate, logOnly);
  }
}
