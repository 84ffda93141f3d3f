package org.lossmeter.result;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.SnakeCaseLabeled;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;

/**
 * Rows of one kind that a correct database would not have returned.
 *
 * @param count identities, or for {@link Kind#CORRUPT} the rows of the read that had the most
 * @param identities for {@link Kind#CORRUPT}, the identities that the listed rows claim
 * @param omittedRangeCount the ranges after {@code identities}; null if there are none
 */
public record Anomaly(
    Kind kind, long count, List<IdentityRange> identities, @Nullable Long omittedRangeCount) {
  /** Returns one anomaly for each kind that occurs, in the order of {@link Kind}. */
  public static List<Anomaly> listAnomalies(
      Map<Kind, IdentitySet> identities, Recording recording, long damagedNodeCount) {
    return Stream.concat(
            identities.entrySet().stream().map(entry -> of(entry.getKey(), entry.getValue())),
            Stream.of(
                ofCorruptRows(recording.listRows()),
                new Anomaly(Kind.TORN_TRANSFER, recording.countTornAccounts(), List.of(), null),
                new Anomaly(Kind.DAMAGED_NODE, damagedNodeCount, List.of(), null)))
        .filter(anomaly -> anomaly.count() > 0)
        .sorted(Comparator.comparing(Anomaly::kind))
        .toList();
  }

  private static Anomaly of(Kind kind, IdentitySet identities) {
    List<IdentityRange> listed =
        identities.streamRanges().limit(TrialResult.MAX_LISTED_RANGES).toList();
    long omittedCount = identities.getRangeCount() - listed.size();
    return new Anomaly(
        kind, identities.getCardinality(), listed, omittedCount == 0 ? null : omittedCount);
  }

  private static Anomaly ofCorruptRows(List<ReadRows> reads) {
    return new Anomaly(
        Kind.CORRUPT,
        reads.stream()
            .mapToLong(rows -> rows.state().corruptRowCount() + rows.log().corruptRowCount())
            .max()
            .orElse(0),
        reads.stream()
            .flatMap(rows -> Stream.of(rows.state(), rows.log()))
            .flatMap(scan -> scan.corruptRows().stream())
            .sorted()
            .map(row -> new IdentityRange(row.clientId(), row.sequence(), row.sequence()))
            .distinct()
            .limit(TrialResult.MAX_LISTED_RANGES)
            .toList(),
        null);
  }

  /** How a row is anomalous. */
  public enum Kind implements SnakeCaseLabeled {
    LOG_ONLY,
    STATE_ONLY,
    DUPLICATE,
    /** A valid row whose identity was never issued. */
    UNEXPECTED,
    CORRUPT,
    REJECTED_PRESENT,
    /** A lost write that a later read found. */
    REAPPEARED,
    /** A write that a round found on its settled primary, and a later read did not. */
    DISAPPEARED,
    /**
     * Counts the accounts that differ from the sum of the stored transfers. It has no identities.
     */
    TORN_TRANSFER,
    /** Counts the nodes, once per round, that a restore found damaged. It has no identities. */
    DAMAGED_NODE
  }
}
