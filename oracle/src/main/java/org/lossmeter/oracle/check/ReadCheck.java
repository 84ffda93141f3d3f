package org.lossmeter.oracle.check;

import java.util.List;
import java.util.Optional;
import org.lossmeter.oracle.tap.ConnectionRecord;

/** Repeats lossmeter's reads under load on the oracle's own dumps of the same primaries. */
record ReadCheck(List<WritablePeriod> periods, WireHistory wire) {
  private static final long RESOLUTION_MILLIS = ConnectionRecord.TIME_RESOLUTION_MILLIS;

  /** Returns the writes before the cut of {@code read} that its node lacked. */
  IdentitySet findMissingWrites(RecordedRead read) {
    Optional<WritablePeriod> period = findPeriod(read);
    IdentitySet missing =
        period.map(found -> found.findMissingEarlierWrites(wire)).orElseGet(IdentitySet::new);
    return period
        .flatMap(found -> findDumpAfterCut(found, read))
        .map(dump -> missing.unionWith(read.beforeCut().subtractSet(dump.stored())))
        .orElse(missing)
        .intersectWith(read.beforeCut());
  }

  /** A node that stayed writable through its successor's promotion is no new primary. */
  boolean isOfDeposedPrimary(RecordedRead read) {
    return findPeriod(read).stream()
        .anyMatch(
            period ->
                periods.stream()
                    .filter(WritablePeriod::promoted)
                    .anyMatch(
                        other ->
                            other.startMillis() > period.firstSeenMillis()
                                && other.firstSeenMillis() < read.cutMillis()));
  }

  /** The node of a round's read must have been the only writable one, and must have been dumped. */
  void checkPrimary(RecordedRead read, CheckReport report) {
    Optional<WritablePeriod> period = findPeriod(read);
    report.expectTrue(
        Promise.ROUNDS,
        period.flatMap(found -> findDumpAfterCut(found, read)).isPresent(),
        "no dump of " + read.node() + " as a writable node after the cut");
    periods.stream()
        .filter(other -> !other.node().equals(read.node()))
        .filter(
            other ->
                other.firstSeenMillis() < read.cutMillis()
                    && other.lastSeenMillis() > read.cutMillis() + RESOLUTION_MILLIS)
        .filter(other -> period.isEmpty() || period.get().firstSeenMillis() < read.cutMillis())
        .forEach(
            other ->
                report.addViolation(
                    Promise.TRIAL_VERDICT,
                    other.node() + " was writable during the read of " + read.node()));
    boolean precedesRestore =
        period
            .flatMap(found -> found.findFirstUsableDump(wire))
            .filter(dump -> dump.endMillis() < read.cutMillis() + read.durationMillis())
            .isPresent();
    report.figures().put("round_reads", 1L);
    report.figures().put("dumps_before_restore", precedesRestore ? 1L : 0L);
    report.recordSize(
        "acks_during_reads",
        wire.findSentBefore(read.cutMillis() + read.durationMillis())
            .subtractSet(read.beforeCut())
            .intersectWith(wire.acknowledged));
  }

  /** Without such a dump, a loss that only {@code read} found is reported as misclassified. */
  boolean hasUsableDump(RecordedRead read) {
    return findPeriod(read).flatMap(period -> period.findFirstUsableDump(wire)).isPresent();
  }

  /** The cut's time is rounded down, so it may precede the end of the node's previous process. */
  private Optional<WritablePeriod> findPeriod(RecordedRead read) {
    long earliestMillis =
        Math.max(read.cutMillis(), wire.findLastConnectionMillis(read.node(), read.beforeCut()));
    return periods.stream()
        .filter(
            period ->
                period.node().equals(read.node()) && period.lastSeenMillis() >= earliestMillis)
        .filter(period -> !period.dumps().isEmpty())
        .findFirst();
  }

  /**
   * A primary only gains rows within a period, so its last dump has every write that was in flight.
   */
  private static Optional<WritablePeriod.Dump> findDumpAfterCut(
      WritablePeriod period, RecordedRead read) {
    return period.dumps().stream()
        .filter(dump -> dump.startMillis() >= read.cutMillis() + RESOLUTION_MILLIS)
        .reduce((earlier, later) -> later);
  }
}
