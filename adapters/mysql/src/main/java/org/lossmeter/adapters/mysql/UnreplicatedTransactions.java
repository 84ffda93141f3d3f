package org.lossmeter.adapters.mysql;

import static org.lossmeter.adapters.mysql.ClusterChecks.STATUS_TIMEOUT;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.lossmeter.adapters.sql.SqlSessionPool;

/** Finds transactions that only another node than {@code primary} has, and may replicate later. */
record UnreplicatedTransactions(SqlSessionPool pool, Flavor flavor, String primary) {
  private static final Pattern MARIADB_GTID = Pattern.compile("(\\d+-\\d+)-(\\d+)");

  /** Returns true also if {@code node} does not reply. */
  boolean mayExistOn(String node) throws IOException {
    String gtids;
    try {
      // A commit that waits for a replica is in MySQL's binary log, but not in its GTID set.
      if (pool.runQuery(node, STATUS_TIMEOUT, SemiSyncStatus::queryStatus).hasWaitingCommit()) {
        return true;
      }
      gtids =
          queryText(
              node,
              flavor instanceof MysqlFlavor
                  ? "SELECT @@GLOBAL.gtid_executed"
                  : "SELECT @@gtid_binlog_state");
    } catch (IOException unreachable) {
      return true;
    }
    if (flavor instanceof MysqlFlavor) {
      return !queryText(primary, "SELECT GTID_SUBSET(?, @@GLOBAL.gtid_executed)", gtids)
          .equals("1");
    }
    return !isMariadbSubset(
        gtids, queryText(primary, "SELECT CONCAT(@@gtid_binlog_state, ',', @@gtid_slave_pos)"));
  }

  /** Compares by domain and server, because two primaries reuse the numbers of one domain. */
  static boolean isMariadbSubset(String gtids, String otherGtids) {
    Map<String, BigInteger> otherSequences = parseSequences(otherGtids);
    return parseSequences(gtids).entrySet().stream()
        .allMatch(
            entry ->
                entry
                        .getValue()
                        .compareTo(otherSequences.getOrDefault(entry.getKey(), BigInteger.ZERO))
                    <= 0);
  }

  private static Map<String, BigInteger> parseSequences(String gtids) {
    return MARIADB_GTID
        .matcher(gtids)
        .results()
        .collect(
            Collectors.toMap(
                gtid -> gtid.group(1), gtid -> new BigInteger(gtid.group(2)), BigInteger::max));
  }

  private String queryText(String node, String sql, Object... parameters) throws IOException {
    return pool.runQuery(node, STATUS_TIMEOUT, session -> session.queryText(sql, parameters));
  }
}
