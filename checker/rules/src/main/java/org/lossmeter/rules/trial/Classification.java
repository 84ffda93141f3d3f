package org.lossmeter.rules.trial;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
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

  public Classification(Rounds rounds) {
    this(
        rounds.recording.outcomes(),
        rounds.reads.stream().map(read -> new CoveredRead(read.covered(), read.rows())).toList(),
        rounds.hasFinalRead()
            ? new ReadRows(rounds.recording.state(), rounds.recording.log())
            : null,
        rounds.hasFinalRead()
            ? List.of()
            : rounds.reads.stream()
                .filter(Rounds.Read::settled)
                .map(read -> new CoveredRead(read.covered(), read.rows()))
                .toList());
  }

  /**
   * Classifies the writes. Without a {@code finalRead}, a write is present unless a read lacked it.
   */
  public Classification(Outcomes outcomes, List<CoveredRead> reads, @Nullable ReadRows finalRead) {
    this(outcomes, reads, finalRead, List.of());
  }

  /** {@code lastReads} together stand for a missing final read, for the writes that they cover. */
  private Classification(
      Outcomes outcomes,
      List<CoveredRead> reads,
      @Nullable ReadRows finalRead,
      List<CoveredRead> lastReads) {
    this.outcomes = outcomes;
    IdentitySet acknowledged = getIdentities(Outcome.ACKNOWLEDGED);
    // Absent means not in a read's state, and missing means in neither its state nor its log.
    IdentitySet absent = new IdentitySet();
    IdentitySet missing = new IdentitySet();
    for (CoveredRead read : reads) {
      IdentitySet absentFromRead = read.findAbsent();
      absent.addRanges(absentFromRead);
      missing.addRanges(absentFromRead.subtract(read.rows().log().valid()));
    }
    // A write that may have been acknowledged stays absent. Any other may have been in flight.
    IdentitySet promised = acknowledged.union(getIdentities(Outcome.UNCOVERED));
    absent = absent.intersect(promised);
    missing = missing.intersect(promised);

    if (!lastReads.isEmpty()) {
      IdentitySet neverReturned =
          unionSets(lastReads, CoveredRead::covered)
              .intersect(outcomes.getIssued())
              .subtract(unionSets(lastReads, read -> read.rows().state().valid()));
      absent.addRanges(neverReturned);
      missing.addRanges(
          neverReturned
              .subtract(promised)
              .subtract(unionSets(lastReads, read -> read.rows().log().valid())));
    }
    if (finalRead != null) {
      IdentitySet finallyAbsent = outcomes.getIssued().subtract(finalRead.state().valid());
      absent = absent.union(finallyAbsent);
      missing = missing.union(finallyAbsent.subtract(finalRead.log().valid()));
    }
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
  public List<Counts> countWrites(Function<IdentitySet, LongStream> countByGroup) {
    Function<IdentitySet, long[]> counter = writes -> countByGroup.apply(writes).toArray();
    long[] issuedCounts = counter.apply(outcomes.getIssued());
    long[] presentCounts = counter.apply(present);
    long[] lostCounts = counter.apply(lost);
    long[] indeterminateCounts = counter.apply(indeterminate);
    OutcomeCounts acknowledged = countOutcome(Outcome.ACKNOWLEDGED, counter);
    OutcomeCounts unanswered = countOutcome(Outcome.UNANSWERED, counter);
    OutcomeCounts rejected = countOutcome(Outcome.REJECTED, counter);
    OutcomeCounts uncovered = countOutcome(Outcome.UNCOVERED, counter);
    return IntStream.range(0, issuedCounts.length)
        .mapToObj(
            group ->
                new Counts(
                    issuedCounts[group],
                    presentCounts[group],
                    lostCounts[group],
                    indeterminateCounts[group],
                    acknowledged.present[group],
                    acknowledged.logOnly[group],
                    unanswered.present[group],
                    unanswered.indeterminate[group],
                    unanswered.logOnly[group],
                    rejected.present[group],
                    rejected.indeterminate[group],
                    rejected.logOnly[group],
                    uncovered.present[group],
                    uncovered.indeterminate[group],
                    uncovered.logOnly[group]))
        .toList();
  }

  private static IdentitySet unionSets(
      List<CoveredRead> reads, Function<CoveredRead, IdentitySet> selector) {
    return IdentitySet.unionAll(reads.stream().map(selector).toList());
  }

  private OutcomeCounts countOutcome(Outcome outcome, Function<IdentitySet, long[]> counter) {
    IdentitySet writes = getIdentities(outcome);
    return new OutcomeCounts(
        counter.apply(writes.intersect(present)),
        counter.apply(writes.intersect(indeterminate)),
        counter.apply(writes.intersect(logOnly)));
  }

  /** The writes of one outcome, indexed by group. */
  @SuppressWarnings("ArrayRecordComponent")
  private record OutcomeCounts(long[] present, long[] indeterminate, long[] logOnly) {}
}
