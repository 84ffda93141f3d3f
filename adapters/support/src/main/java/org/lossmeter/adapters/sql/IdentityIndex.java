package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.RowSink;

/**
 * Reads a probe table through an index on the first 12 bytes of each value: the client ID and the
 * sequence number.
 *
 * <p>A cursor holds the hash sum of the rows that a read skips, and the ranges of the stored
 * identities. A later write has a higher identity than its client's highest, whichever node stores
 * it and in whatever order. A node that lacks such a highest row, or has it twice, differs in older
 * rows too, so the cursor is not valid there.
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
  private static final int IDENTITY_BYTES = Integer.BYTES + Long.BYTES;
  private static final String END_OF_INDEX = formatIdentity(-1, -1);
  private static final int SUMS_PER_QUERY = 50;

  private record RowSums(long rowCount, long hashSum) {}

  /**
   * See {@link org.lossmeter.adapter.RowReader#takeCursor}. Only a row with a valid checksum moves
   * the cursor.
   */
  public String takeCursor(String node, String previousCursor) throws IOException {
    Optional<RowScan> newRows = scanRows(node, previousCursor);
    if (newRows.isEmpty()) {
      return takeCursor(node, RowReader.NO_CURSOR);
    }
    IdentitySet earlier = parseCursor(previousCursor);
    IdentitySet stored = earlier.union(newRows.get().valid());
    List<String> queries =
        selectOlder(stored)
            .subtract(selectOlder(earlier))
            .streamRanges()
            .map(range -> formatSums("+", formatCondition(range)))
            .toList();
    long hashSum = parseHashSum(previousCursor) + addSums(node, queries).hashSum();
    return stored
        .streamRanges()
        .map(range -> range.clientId() + " " + range.firstSequence() + " " + range.lastSequence())
        .collect(Collectors.joining("\n", hashSum + "\n", ""));
  }

  /** See {@link RowReader#countOlderRows}. Empty if the count hides a row whose bytes changed. */
  public OptionalLong countUnchangedRows(String node, String cursor) throws IOException {
    RowSums sums = sumOlderRows(node, cursor);
    boolean hidesChange =
        sums.rowCount() == selectOlder(parseCursor(cursor)).getCardinality()
            && sums.hashSum() != parseHashSum(cursor);
    return hidesChange ? OptionalLong.empty() : OptionalLong.of(sums.rowCount());
  }

  /** Returns whether {@code node} has, unchanged, the rows of {@code cursor} that a read skips. */
  public boolean hasOlderRows(String node, String cursor) throws IOException {
    long rowCount = selectOlder(parseCursor(cursor)).getCardinality();
    return rowCount == 0 || countUnchangedRows(node, cursor).equals(OptionalLong.of(rowCount));
  }

  /**
   * Sums the table, and subtracts the rows outside the cursor's ranges: a sequential scan is faster
   * than one through the index.
   */
  private RowSums sumOlderRows(String node, String cursor) throws IOException {
    List<String> queries = new ArrayList<>(List.of(formatSums("+", "")));
    String start = formatIdentity(0, 0);
    for (IdentityRange range : selectOlder(parseCursor(cursor)).streamRanges().toList()) {
      String end = formatIdentity(range.clientId(), range.firstSequence());
      queries.add(formatSums("-", formatCondition(start, end)));
      start = formatIdentity(range.clientId(), range.lastSequence() + 1);
    }
    queries.add(formatSums("-", formatCondition(start, END_OF_INDEX)));
    return addSums(node, queries);
  }

  private String formatSums(String sign, String condition) {
    return "SELECT %1$sCOUNT(*), %1$sSUM(%2$s) FROM %3$s %4$s"
        .formatted(sign, hashExpression, ProbeTable.forAttempt(attemptId).name(), condition);
  }

  /** Adds the results of {@code queries} in one snapshot. */
  private RowSums addSums(String node, List<String> queries) throws IOException {
    List<String> batches = new ArrayList<>();
    for (int index = 0; index < queries.size(); index += SUMS_PER_QUERY) {
      batches.add(
          String.join(
              " UNION ALL ",
              queries.subList(index, Math.min(queries.size(), index + SUMS_PER_QUERY))));
    }
    LongAdder rowCount = new LongAdder();
    LongAdder hashSum = new LongAdder();
    SqlStateReader.querySnapshot(
        connector,
        node,
        batches,
        row -> {
          rowCount.add(row.getLong(1));
          hashSum.add(row.getLong(2));
        });
    return new RowSums(rowCount.sum(), hashSum.sum());
  }

  /**
   * Reads each client's highest row in {@code cursor} and all later ones. Returns whether it is
   * valid on {@code node}, as the empty one always is.
   */
  public boolean readRows(String node, String cursor, Supplier<RowSink> sinks) throws IOException {
    Map<String, AtomicInteger> matchCounts = new HashMap<>();
    List<String> conditions = new ArrayList<>();
    String start = formatIdentity(0, 0);
    for (IdentityRange highest : selectHighest(parseCursor(cursor)).streamRanges().toList()) {
      String identity = formatIdentity(highest.clientId(), highest.lastSequence());
      conditions.add(formatCondition(start, formatIdentity(highest.clientId(), 0)));
      matchCounts.put(identity, new AtomicInteger());
      start = identity;
    }
    conditions.add(formatCondition(start, END_OF_INDEX));
    readWhere(node, conditions, () -> countMatches(matchCounts, sinks.get()));
    return matchCounts.values().stream().allMatch(count -> count.get() == 1);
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
    IdentitySet highest = selectHighest(parseCursor(cursor));
    RowScan found = findRows(node, highest);
    return found.valid().equals(highest) && found.duplicates().isEmpty();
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

  /** Returns the identities that were stored when {@code cursor} was taken. */
  public static IdentitySet parseCursor(String cursor) {
    IdentitySet stored = new IdentitySet();
    cursor
        .lines()
        .skip(1)
        .map(line -> line.split(" ", -1))
        .forEach(
            fields ->
                stored.add(
                    Integer.parseInt(fields[0]),
                    Long.parseLong(fields[1]),
                    Long.parseLong(fields[2])));
    return stored;
  }

  private static long parseHashSum(String cursor) {
    return cursor.lines().findFirst().map(Long::parseLong).orElse(0L);
  }

  private static IdentitySet selectOlder(IdentitySet identities) {
    return identities.subtract(selectHighest(identities));
  }

  private static IdentitySet selectHighest(IdentitySet identities) {
    IdentitySet highest = new IdentitySet();
    for (int clientId : identities.getClientIds()) {
      long sequence = identities.getRanges(clientId).getMaximum();
      highest.add(clientId, sequence, sequence);
    }
    return highest;
  }

  private static String formatIdentity(int clientId, long sequence) {
    return HEX.toHexDigits(clientId) + HEX.toHexDigits(sequence);
  }

  private static RowSink countMatches(Map<String, AtomicInteger> matchCounts, RowSink sink) {
    return (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {
      AtomicInteger count =
          matchCounts.get(
              HEX.formatHex(
                  value, valueOffset, valueOffset + Math.min(valueLength, IDENTITY_BYTES)));
      if (count != null) {
        count.incrementAndGet();
      }
      sink.acceptRow(key, keyOffset, keyLength, value, valueOffset, valueLength);
    };
  }
}
