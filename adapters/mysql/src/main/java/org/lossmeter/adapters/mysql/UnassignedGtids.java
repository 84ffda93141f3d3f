package org.lossmeter.adapters.mysql;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the GTIDs that one server counts as executed before another has assigned them. The first
 * server confirms the transactions that later get those GTIDs, and discards them.
 */
final class UnassignedGtids {
  private static final Pattern MYSQL_INTERVAL = Pattern.compile("(\\d+)(?:-(\\d+))?");
  private static final Pattern MARIADB_GTID = Pattern.compile("(\\d+)-\\d+-(\\d+)");

  private record Interval(long first, long last) {}

  private UnassignedGtids() {}

  /** Returns whether {@code receiver} has a GTID that {@code source} may still assign. */
  static boolean hasUnassignedGtid(CapturedServer receiver, CapturedServer source) {
    if (source.flavor() instanceof MariadbFlavor) {
      // Nodes share a domain, in which a replica may lag behind another.
      String domain = source.variables().getText("gtid_domain_id");
      BigInteger assigned =
          findLastSequence(source, "gtid_binlog_state", domain)
              .max(findLastSequence(source, "gtid_current_pos", domain));
      return source.isPrimary()
          && !receiver.isPrimary()
          && findLastSequence(receiver, "gtid_replica_pos", domain).compareTo(assigned) > 0;
    }
    // MySQL assigns the lowest free number, so a gap counts too.
    String uuid = source.variables().getText("server_uuid");
    List<Interval> assigned = parseIntervals(source, uuid);
    return parseIntervals(receiver, uuid).stream()
        .anyMatch(
            executed ->
                assigned.stream()
                    .noneMatch(own -> own.first <= executed.first && executed.last <= own.last));
  }

  private static BigInteger findLastSequence(CapturedServer server, String name, String domain) {
    return MARIADB_GTID
        .matcher(server.variables().getText(name))
        .results()
        .filter(gtid -> gtid.group(1).equals(domain))
        .map(gtid -> new BigInteger(gtid.group(2)))
        .reduce(BigInteger.ZERO, BigInteger::max);
  }

  /**
   * Returns the untagged intervals of {@code uuid}. The variable gtid_executed may be truncated.
   */
  private static List<Interval> parseIntervals(CapturedServer server, String uuid) {
    String executedSet =
        Stream.concat(
                Stream.of(ServerVariables.normalizeNames(server.logStatus())),
                server.listRunningChannels().stream())
            .map(row -> row.getText("executed_gtid_set"))
            .filter(text -> !text.isEmpty())
            .findFirst()
            .orElse("");
    List<Interval> intervals = new ArrayList<>();
    for (String entry : executedSet.split(",", -1)) {
      String[] fields = entry.strip().split(":", -1);
      if (fields[0].equalsIgnoreCase(uuid)) {
        Stream.of(fields)
            .skip(1)
            .map(MYSQL_INTERVAL::matcher)
            .takeWhile(interval -> interval.matches())
            .map(
                interval ->
                    new Interval(
                        Long.parseLong(interval.group(1)),
                        Long.parseLong(interval.group(interval.group(2) == null ? 1 : 2))))
            .forEach(intervals::add);
      }
    }
    return intervals;
  }
}
