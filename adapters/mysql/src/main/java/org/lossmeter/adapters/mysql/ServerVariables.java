package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * A server's system or status variables, by the lower-case names of current MySQL versions. MariaDB
 * and MySQL's older semi-sync plug-ins say master and slave instead.
 *
 * @param serverNames the server's own spelling of each name
 */
record ServerVariables(Map<String, String> values, Map<String, String> serverNames) {
  static final String SOURCE_ENABLED = "rpl_semi_sync_source_enabled";
  static final String REPLICA_ENABLED = "rpl_semi_sync_replica_enabled";

  static final List<String> SEMI_SYNC_FLAGS = List.of(SOURCE_ENABLED, REPLICA_ENABLED);

  static final String TIMEOUT = "rpl_semi_sync_source_timeout";
  static final String WAIT_NO_REPLICA = "rpl_semi_sync_source_wait_no_replica";
  static final String WAIT_COUNT = "rpl_semi_sync_source_wait_for_replica_count";
  static final String LOG_UPDATES = "log_replica_updates";
  static final String SYNC_RELAY_LOG = "sync_relay_log";

  /** The variables that affect durability or replication and do not change with a node's role. */
  private static final List<String> REPORTED_NAMES =
      List.of(
          TIMEOUT,
          WAIT_COUNT,
          WAIT_NO_REPLICA,
          SYNC_RELAY_LOG,
          "binlog_format",
          "gtid_mode",
          "gtid_strict_mode",
          "innodb_doublewrite",
          "innodb_flush_log_at_timeout",
          "innodb_flush_log_at_trx_commit",
          "innodb_flush_method",
          "log_bin",
          LOG_UPDATES,
          "relay_log_purge",
          "relay_log_recovery",
          "replica_net_timeout",
          "replica_parallel_threads",
          "replica_parallel_workers",
          "replica_preserve_commit_order",
          "replica_skip_errors",
          "rpl_semi_sync_source_wait_point",
          "sync_binlog");

  static boolean affectsDurability(String name) {
    return REPORTED_NAMES.contains(name)
        || name.equals(SOURCE_ENABLED)
        || name.equals(REPLICA_ENABLED);
  }

  static ServerVariables querySystemVariables(SqlSession session) throws SQLException {
    return queryVariables(session, "SHOW GLOBAL VARIABLES");
  }

  static ServerVariables querySemiSyncVariables(SqlSession session) throws SQLException {
    return queryVariables(session, "SHOW GLOBAL VARIABLES LIKE 'rpl_semi_sync_%'");
  }

  /** Sets the variable {@code name} of whichever plug-in generation the server has loaded. */
  static void storeSemiSyncVariable(SqlSession session, String name, Object value)
      throws SQLException {
    session.executeStatement(
        "SET GLOBAL " + querySemiSyncVariables(session).getServerName(name) + " = ?", value);
  }

  static String normalizeName(String serverName) {
    return OptionPolicy.INSTANCE
        .normalizeName(serverName)
        .replace("master", "source")
        .replace("slave", "replica");
  }

  static ServerVariables queryVariables(SqlSession session, String sql) throws SQLException {
    Map<String, String> values = new HashMap<>();
    for (SqlRow row : session.queryRows(sql)) {
      values.put(row.getText("Variable_name"), row.getText("Value"));
    }
    return normalizeNames(values);
  }

  static ServerVariables normalizeNames(Map<String, String> values) {
    Map<String, String> normalized = new HashMap<>();
    Map<String, String> serverNames = new HashMap<>();
    values.forEach(
        (serverName, value) -> {
          String name = normalizeName(serverName);
          normalized.put(name, value);
          // MySQL also lists the deprecated spelling of a renamed variable.
          serverNames.merge(
              name, serverName, (first, second) -> first.equals(name) ? first : second);
        });
    return new ServerVariables(normalized, serverNames);
  }

  /** Returns false for a variable of a plug-in that is not loaded. */
  boolean isEnabled(String name) {
    return isOn(getText(name));
  }

  static boolean isOn(String value) {
    return value.matches("(?i)on|true|1");
  }

  /** Returns 0 for a variable of a plug-in that is not loaded. */
  long getCount(String name) {
    return Long.parseLong(values.getOrDefault(name, "0"));
  }

  boolean hasVariable(String name) {
    return values.containsKey(name);
  }

  /** Returns the empty string for a variable that the server does not have. */
  String getText(String name) {
    return values.getOrDefault(name, "");
  }

  /** Also spells a variable of a plug-in that is not loaded. */
  String getServerName(String name) {
    return serverNames.getOrDefault(
        name,
        name.startsWith(SemiSyncPlugins.PREFIX) ? SemiSyncPlugins.of(this).spellName(name) : name);
  }

  ServerVariables withValue(String name, String value) {
    Map<String, String> newValues = new HashMap<>(values);
    newValues.put(name, value);
    return new ServerVariables(newValues, serverNames);
  }

  String describeVariable(String name) {
    return hasVariable(name)
        ? getServerName(name) + " is " + getText(name)
        : "the plug-in of " + name + " is not loaded";
  }

  /** {@code flags} names the semi-sync flags to add. */
  ServerObservation describeServer(String node, List<String> flags) {
    SortedMap<String, String> settings = new TreeMap<>();
    Stream.concat(REPORTED_NAMES.stream(), flags.stream())
        .filter(this::hasVariable)
        .forEach(name -> settings.put(getServerName(name), getText(name)));
    String missingLibraries = SemiSyncPlugins.of(this).formatMissingLibraries(this);
    if (!missingLibraries.isEmpty()) {
      settings.put(SemiSyncPlugins.MISSING_LIBRARIES, missingLibraries);
    }
    return new ServerObservation(node, getText("version"), settings);
  }
}
