package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.SkippedRows;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.RowSink;

/**
 * Reads a probe table through an index on the first 12 bytes of each value: the client ID and the
 * sequence number.
 *
 * <p>A cursor is an {@link IdentityCursor}. A later write has a higher identity than its client's
 * highest, whichever node stores it and in whatever order. A node that lacks such a highest row, or
 * has it twice, differs in older rows too, so the cursor is not valid there.
 *
 * @param expression the indexed expression
 * @param hashExpression a 32-bit hash of a row's key and value that is the same on every node
 * @param literalPrefix see {@link SqlDialect#getBinaryLiteralPrefix}
 */
public record IdentityIndex(
    SqlConnector connector,
    String attemptId,
    String expression,
    String hashExpression,
    String literalPrefix) {
  private static final HexFormat HEX = HexFormat.of();
  private static final String END_OF_INDEX = formatIdentity(-1, -1);
  private static final int SUMS_PER_QUERY = 50;

  private record RowSums(long rowCount, long hashSum) {}

  /**
   * See {@link RowReader#takeCursor}. It reads each row after {@code previousCursor} once. Only a
   * row with a valid checksum moves the cursor.
   */
  public String takeCursor(String node, String previousCursor) throws IOException {
    IdentityCursor previous = IdentityCursor.parseText(previousCursor);
    IdentitySet highest = previous.selectHighest();
    Map<Integer, Long> highestSequences =
        highest
            .streamRanges()
            .collect(Collectors.toMap(IdentityRange::clientId, IdentityRange::lastSequence));
    ProbeCodec codec = new ProbeCodec(attemptId);
    RowCollector collector = new RowCollector(attemptId);
    LongAdder hashSum = new LongAdder();
    SqlStateReader.readTable(
        connector,
        node,
        ProbeTable.forAttempt(attemptId),
        formatGapConditions(previous.spanToHighest().subtract(highest)),
        "," + hashExpression,
        () -> {
          RowSink sink = collector.createSink();
          return row -> {
            byte[] key = row.getBytes(1);
            byte[] value = row.getBytes(2);
            sink.acceptRow(key, 0, key.length, value, 0, value.length);
            if (codec.isValid(key, 0, key.length, value, 0, value.length)
                && ProbeCodec.readSequence(value, 0)
                    > highestSequences.getOrDefault(ProbeCodec.readClientId(value, 0), -1L)) {
              hashSum.add(row.getLong(3));
            }
          };
        });
    RowScan scan = collector.finish();
    if (!hasEachOnce(scan, highest)) {
      return takeCursor(node, RowReader.NO_CURSOR);
    }
    return new IdentityCursor(
            previous.rows().union(scan.valid()), previous.hashSum() + hashSum.sum())
        .formatText();
  }

  /**
   * Reads the state for {@link RowReader#readRound}: the rows after {@code cursor} that {@code
   * nextCursor} lacks. One scan then shows that all rows of {@code nextCursor} are unchanged.
   */
  public Optional<SkippedRows> readRemainingRows(
      String node, String cursor, String nextCursor, Supplier<RowSink> sinks) throws IOException {
    IdentityCursor previous = IdentityCursor.parseText(cursor);
    IdentityCursor next = IdentityCursor.parseText(nextCursor);
    IdentitySet skipped =
        previous.spanToHighest().subtract(previous.selectHighest()).union(next.rows());
    readWhere(node, formatGapConditions(skipped), sinks);
    IdentitySet older = previous.selectOlder().intersect(next.rows());
    try {
      return hasRows(node, next)
          ? Optional.of(new SkippedRows(older.getCardinality(), next.rows().subtract(older)))
          : Optional.empty();
    } catch (IOException failure) {
      // The scan of a large table may time out where a streamed read does not.
      return Optional.empty();
    }
  }

  /** See {@link RowReader#countOlderRows}. Empty if the count hides a row whose bytes changed. */
  public OptionalLong countUnchangedRows(String node, String cursor) throws IOException {
    IdentityCursor expected = IdentityCursor.parseText(cursor);
    RowSums sums = sumRows(node, expected.rows());
    boolean hidesChange =
        sums.rowCount() == expected.rows().getCardinality() && sums.hashSum() != expected.hashSum();
    return hidesChange
        ? OptionalLong.empty()
        : OptionalLong.of(sums.rowCount() - expected.selectHighest().getCardinality());
  }

  /** Returns whether {@code node} has each row of {@code cursor}, once and unchanged. */
  public boolean hasRows(String node, IdentityCursor cursor) throws IOException {
    return cursor.rows().isEmpty()
        || sumRows(node, cursor.rows())
            .equals(new RowSums(cursor.rows().getCardinality(), cursor.hashSum()));
  }

  /**
   * Sums the table, and subtracts the rows outside {@code identities} in the same snapshot: a
   * sequential scan is faster than one through the index.
   */
  private RowSums sumRows(String node, IdentitySet identities) throws IOException {
    List<String> gapSums =
        formatGapConditions(identities).stream().map(gap -> formatSums("-", gap)).toList();
    List<String> queries = new ArrayList<>(List.of(formatSums("+", "")));
    for (int index = 0; index < gapSums.size(); index += SUMS_PER_QUERY) {
      queries.add(
          String.join(
              " UNION ALL ",
              gapSums.subList(index, Math.min(gapSums.size(), index + SUMS_PER_QUERY))));
    }
    LongAdder rowCount = new LongAdder();
    LongAdder hashSum = new LongAdder();
    SqlStateReader.querySnapshot(
        connector,
        node,
        queries,
        row -> {
          rowCount.add(row.getLong(1));
          hashSum.add(row.getLong(2));
        });
    return new RowSums(rowCount.sum(), hashSum.sum());
  }

  private String formatSums(String sign, String condition) {
    return "SELECT %1$sCOUNT(*), %1$sSUM(%2$s) FROM %3$s %4$s"
        .formatted(sign, hashExpression, ProbeTable.forAttempt(attemptId).name(), condition);
  }

  /** Returns disjoint WHERE clauses that select every row outside {@code identities}. */
  private List<String> formatGapConditions(IdentitySet identities) {
    List<String> conditions = new ArrayList<>();
    String start = formatIdentity(0, 0);
    for (IdentityRange range : identities.streamRanges().toList()) {
      conditions.add(
          formatCondition(start, formatIdentity(range.clientId(), range.firstSequence())));
      start = formatIdentity(range.clientId(), range.lastSequence() + 1);
    }
    conditions.add(formatCondition(start, END_OF_INDEX));
    return conditions;
  }

  /**
   * Reads each client's highest row in {@code cursor} and all later ones. Returns whether it is
   * valid on {@code node}, as the empty one always is.
   */
  public boolean readRows(String node, String cursor, Supplier<RowSink> sinks) throws IOException {
    if (!isCursorValid(node, cursor)) {
      return false;
    }
    IdentityCursor start = IdentityCursor.parseText(cursor);
    readWhere(
        node, formatGapConditions(start.spanToHighest().subtract(start.selectHighest())), sinks);
    return true;
  }

  /** Checks the rows of {@link #readRows}; empty if {@code cursor} is not valid on {@code node}. */
  public Optional<RowScan> scanRows(String node, String cursor) throws IOException {
    RowCollector collector = new RowCollector(attemptId);
    return readRows(node, cursor, collector::createSink)
        ? Optional.of(collector.finish())
        : Optional.empty();
  }

  /** Returns the result of {@link #readRows} without reading the later rows. */
  public boolean isCursorValid(String node, String cursor) throws IOException {
    IdentitySet highest = IdentityCursor.parseText(cursor).selectHighest();
    return hasEachOnce(findRows(node, highest), highest);
  }

  private static boolean hasEachOnce(RowScan scan, IdentitySet identities) {
    return identities.subtract(scan.valid()).isEmpty()
        && identities.intersect(scan.duplicates()).isEmpty();
  }

  /** Checks the rows of {@code identities}. */
  public RowScan findRows(String node, IdentitySet identities) throws IOException {
    return findRows(node, identities, clientId -> "TRUE");
  }

  /**
   * Checks each row of {@code identities} that matches the SQL predicate that {@code predicates}
   * returns for its client ID.
   */
  public RowScan findRows(String node, IdentitySet identities, IntFunction<String> predicates)
      throws IOException {
    RowCollector rows = new RowCollector(attemptId);
    List<String> conditions =
        identities
            .streamRanges()
            .map(range -> formatCondition(range) + " AND " + predicates.apply(range.clientId()))
            .toList();
    readWhere(node, conditions, rows::createSink);
    return rows.finish();
  }

  /** Reads the rows that match the disjoint WHERE clauses in {@code conditions}. */
  public void readWhere(String node, List<String> conditions, Supplier<RowSink> sinks)
      throws IOException {
    SqlStateReader.readTable(connector, node, ProbeTable.forAttempt(attemptId), conditions, sinks);
  }

  /** Returns the WHERE clause that selects {@code range}. */
  public String formatCondition(IdentityRange range) {
    return formatCondition(
        formatIdentity(range.clientId(), range.firstSequence()),
        formatIdentity(range.clientId(), range.lastSequence() + 1));
  }

  private String formatCondition(String start, String end) {
    return "WHERE %1$s >= %2$s%3$s' AND %1$s < %2$s%4$s'"
        .formatted(expression, literalPrefix, start, end);
  }

  private static String formatIdentity(int clientId, long sequence) {
    return HEX.toHexDigits(clientId) + HEX.toHexDigits(sequence);
  }
}
