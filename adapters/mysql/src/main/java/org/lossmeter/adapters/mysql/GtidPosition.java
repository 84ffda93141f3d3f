package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The last GTID of each source: a server UUID in MySQL, a replication domain in MariaDB. */
record GtidPosition(Map<String, Gtid> lastBySource) {
  private static final Pattern MYSQL_ENTRY =
      Pattern.compile("([0-9a-f-]{36})((?:(?::[a-z_]\\w*+)?:\\d{1,18}(?:-\\d{1,18})?)++)");
  private static final Pattern MYSQL_INTERVAL = Pattern.compile("(:[a-z_]\\w*+)?:(?:\\d+-)?(\\d+)");
  private static final Pattern MARIADB_ENTRY = Pattern.compile("(\\d+)-\\d+-(\\d{1,18})");

  /** A sequence number and the server's notation for its GTID. */
  record Gtid(long sequence, String text) {}

  /**
   * Parses {@code uuid:1-5:7:tag:1,...}. Each tag numbers its transactions apart, so it is a source
   * of its own.
   *
   * @param selectEnd chooses among a source's interval ends; the minimum stops at the first gap
   */
  static GtidPosition parseMysqlSet(String text, LongBinaryOperator selectEnd) throws SQLException {
    Map<String, Gtid> gtids = new TreeMap<>();
    for (Matcher entry : matchEntries(text, MYSQL_ENTRY)) {
      String source = entry.group(1);
      Matcher interval = MYSQL_INTERVAL.matcher(entry.group(2));
      while (interval.find()) {
        if (interval.group(1) != null) {
          source = entry.group(1) + interval.group(1);
        }
        long end = Long.parseLong(interval.group(2));
        Gtid previous = gtids.get(source);
        long sequence = previous == null ? end : selectEnd.applyAsLong(previous.sequence(), end);
        gtids.put(source, new Gtid(sequence, source + ":" + sequence));
      }
    }
    return new GtidPosition(gtids);
  }

  /** Parses {@code domain-server-sequence,...}. */
  static GtidPosition parseMariadbList(String text) throws SQLException {
    Map<String, Gtid> gtids = new TreeMap<>();
    for (Matcher entry : matchEntries(text, MARIADB_ENTRY)) {
      gtids.put(entry.group(1), new Gtid(Long.parseLong(entry.group(2)), entry.group()));
    }
    return new GtidPosition(gtids);
  }

  /** Returns 0 for a source without transactions. */
  long getSequence(String source) {
    Gtid gtid = lastBySource.get(source);
    return gtid == null ? 0 : gtid.sequence();
  }

  long countTransactions() {
    return lastBySource.values().stream().mapToLong(Gtid::sequence).sum();
  }

  /** Returns how many of this position's transactions {@code other} lacks. */
  long countMissingFrom(GtidPosition other) {
    return lastBySource.keySet().stream()
        .mapToLong(source -> Math.max(0, getSequence(source) - other.getSequence(source)))
        .sum();
  }

  /** Returns the later GTID of each source. */
  GtidPosition extendTo(GtidPosition other) {
    Map<String, Gtid> gtids = new TreeMap<>(lastBySource);
    other.lastBySource.forEach(
        (source, gtid) -> {
          if (gtid.sequence() > getSequence(source)) {
            gtids.put(source, gtid);
          }
        });
    return new GtidPosition(gtids);
  }

  /** Returns the earlier GTID of each source that both positions have. */
  GtidPosition limitTo(GtidPosition other) {
    Map<String, Gtid> gtids = new TreeMap<>();
    other.lastBySource.forEach(
        (source, limit) -> {
          Gtid own = lastBySource.get(source);
          if (own != null) {
            gtids.put(source, own.sequence() < limit.sequence() ? own : limit);
          }
        });
    return new GtidPosition(gtids);
  }

  String formatList() {
    return lastBySource.values().stream().map(Gtid::text).collect(Collectors.joining(","));
  }

  private static List<Matcher> matchEntries(String text, Pattern pattern) throws SQLException {
    List<Matcher> entries =
        text.isBlank()
            ? List.of()
            : Arrays.stream(text.split(",", -1)).map(String::strip).map(pattern::matcher).toList();
    if (!entries.stream().allMatch(Matcher::matches)) {
      throw new SQLException("unsupported GTID position \"" + text + "\"");
    }
    return entries;
  }
}
