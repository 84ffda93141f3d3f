package org.lossmeter.adapters.mysql;

import java.math.BigInteger;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Durations;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

/**
 * A server's system or status variables, by the lower-case names of current MySQL versions. MariaDB
 * and MySQL's older semi-sync plug-ins say master and slave instead.
 *
 * @param serverNames the server's own spelling of each name
 */
record ServerVariables(Map<String, String> values, Map<String, String> serverNames) {
  static final String SOURCE_ENABLED = "rpl_semi_sync_source_enabled";
  static final String REPLICA_ENABLED = "rpl_semi_sync_replica_enabled";

  private static final String TIMEOUT = "rpl_semi_sync_source_timeout";
  static final String WAIT_NO_REPLICA = "rpl_semi_sync_source_wait_no_replica";
  private static final String WAIT_COUNT = "rpl_semi_sync_source_wait_for_replica_count";
  private static final String SYNC_RELAY_LOG = "sync_relay_log";

  /** A server's timeout of at least this length counts as {@code fallback_timeout: never}. */
  private static final Duration MIN_INFINITE_TIMEOUT = Duration.ofDays(1);

  /** The variables that affect durability or replication and do not change with a node's role. */
  private static final List<String> REPORTED_NAMES =
      List.of(
          TIMEOUT,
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
          "log_replica_updates",
          "relay_log_purge",
          "relay_log_recovery",
          "replica_net_timeout",
          "replica_parallel_threads",
          "replica_parallel_workers",
          "replica_preserve_commit_order",
          "replica_skip_errors",
          "rpl_semi_sync_source_wait_point",
          "sync_binlog");

  static ServerVariables querySystemVariables(SqlSession session) throws SQLException {
    return queryVariables(session, "SHOW GLOBAL VARIABLES");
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
          String name =
              serverName
                  .toLowerCase(Locale.ROOT)
                  .replace("master", "source")
                  .replace("slave", "replica");
          normalized.put(name, value);
          serverNames.put(name, serverName);
        });
    return new ServerVariables(normalized, serverNames);
  }

  /** Returns false for a variable of a plug-in that is not loaded. */
  boolean isEnabled(String name) {
    return Set.of("ON", "TRUE", "1").contains(getText(name).toUpperCase(Locale.ROOT));
  }

  /** Returns 0 for a variable of a plug-in that is not loaded. */
  long getCount(String name) {
    return Long.parseLong(values.getOrDefault(name, "0"));
  }

  ServerObservation describeServer(String node, Flavor flavor) {
    SortedMap<String, String> settings = new TreeMap<>();
    REPORTED_NAMES.stream()
        .filter(values::containsKey)
        .forEach(name -> settings.put(flavor.translateName(name), getText(name)));
    return new ServerObservation(node, getText("version"), settings);
  }

  /**
   * Checks the variables that must match on every node, because any node may become the primary or
   * a replica.
   */
  @Nullable SettingConflict findConflict(ReplicationSettings settings) {
    if (settings.mode() == ReplicationMode.ASYNC) {
      return isEnabled(SOURCE_ENABLED)
          ? createConflict(SOURCE_ENABLED, "replication.mode must be semi-sync")
          : null;
    }
    if (!values.containsKey(TIMEOUT)) {
      return createConflict(SOURCE_ENABLED, "replication.mode must be async");
    }
    if (!getText(TIMEOUT).matches("\\d+")) {
      return createConflict(TIMEOUT, "it must be written as a number of milliseconds");
    }
    Duration timeout =
        Duration.ofMillis(
            new BigInteger(getText(TIMEOUT))
                .min(BigInteger.valueOf(ServerOptions.MAX_FALLBACK_MILLIS))
                .longValue());
    boolean infinite = timeout.compareTo(MIN_INFINITE_TIMEOUT) >= 0;
    if (settings.fallbackTimeout() == null
        ? !infinite
        : timeout.toMillis() != ServerOptions.computeFallbackMillis(settings)) {
      return createConflict(
          TIMEOUT,
          "replication.fallback_timeout must be "
              + (infinite ? "never" : Durations.format(timeout)));
    }
    if (settings.fallbackTimeout() == null
        && values.containsKey(WAIT_NO_REPLICA)
        && !isEnabled(WAIT_NO_REPLICA)) {
      return createConflict(
          WAIT_NO_REPLICA,
          "replication.fallback_timeout cannot be never: a primary without replicas falls back at once");
    }
    if (settings.mode() == ReplicationMode.SEMI_SYNC
        && !values.getOrDefault(WAIT_COUNT, "1").equals("1")) {
      return createConflict(
          WAIT_COUNT, "replication.mode cannot be semi-sync, which waits for one replica");
    }
    boolean syncsRelayLog = getText(SYNC_RELAY_LOG).equals("1");
    if (syncsRelayLog != (settings.ackPoint() == AckPoint.FSYNC)) {
      return createConflict(
          SYNC_RELAY_LOG, "replication.ack_point must be " + (syncsRelayLog ? "fsync" : "receive"));
    }
    return null;
  }

  /** Checks that semi-sync, if requested, is enabled for the node's current role. */
  @Nullable SettingConflict findRoleConflict(ReplicationMode mode, boolean primary) {
    String name = primary ? SOURCE_ENABLED : REPLICA_ENABLED;
    return mode == ReplicationMode.ASYNC || isEnabled(name)
        ? null
        : createConflict(name, "replication.mode cannot be " + mode.getLabel());
  }

  private String getText(String name) {
    return values.getOrDefault(name, "(plug-in not loaded)");
  }

  private SettingConflict createConflict(String name, String requirement) {
    return new SettingConflict(serverNames.getOrDefault(name, name), getText(name), requirement);
  }
}
