package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/**
 * The durability and replication parameters of a running server.
 *
 * @param parameters has {@code synchronous_standby_names} without the names, such as {@code ANY 1}
 * @param namedCount the number of standbys that {@code synchronous_standby_names} requires
 * @param patroni null unless Patroni started the server
 */
record ServerConfiguration(
    SortedMap<String, String> parameters, int namedCount, @Nullable PatroniSettings patroni) {
  /**
   * A cluster is as durable as its weakest node, because a promoted standby keeps its parameters.
   */
  static final Comparator<ServerConfiguration> DURABILITY_ORDER =
      Comparator.comparingInt(ServerConfiguration::countAwaitedStandbys)
          .thenComparing(ServerConfiguration::awaitsFsync);

  /** The parameters that affect durability or replication, as a list of SQL literals. */
  static final String REPORTED_NAMES =
      """
      'fsync', 'full_page_writes', 'max_slot_wal_keep_size', 'recovery_min_apply_delay',
      'synchronous_commit', 'synchronous_standby_names', 'wal_keep_size', 'wal_level',
      'wal_receiver_timeout', 'wal_sender_timeout', 'wal_sync_method', 'wal_writer_delay'
      """;

  private static final String QUERY =
      "SELECT name, setting FROM pg_settings WHERE name IN (" + REPORTED_NAMES + ")";

  static ServerConfiguration queryConfiguration(SqlSession session)
      throws SQLException, IOException {
    SortedMap<String, String> parameters = new TreeMap<>();
    for (SqlRow row : session.queryRows(QUERY)) {
      parameters.put(row.getText("name"), row.getText("setting"));
    }
    StandbyNames names =
        StandbyNames.parseValue(parameters.getOrDefault(ServerParameters.STANDBY_NAMES, ""));
    if (names.count() > 0) {
      parameters.put(ServerParameters.STANDBY_NAMES, names.method() + " " + names.count());
    }
    return new ServerConfiguration(
        parameters, names.count(), PatroniSettings.querySettings(session));
  }

  /** Returns the parameters that a failover does not change, together with Patroni's settings. */
  SortedMap<String, String> listSettings(ReplicationMode mode) {
    SortedMap<String, String> settings = new TreeMap<>(parameters);
    if (patroni != null) {
      settings.putAll(patroni.listSettings());
    }
    // Patroni sets it by role, and in sync mode its count follows the surviving standbys.
    if (hasManagedNames() || mode == ReplicationMode.SYNC) {
      settings.remove(ServerParameters.STANDBY_NAMES);
    }
    return settings;
  }

  /**
   * Returns whether Patroni may set {@code synchronous_standby_names}, which it does on a primary
   * only.
   */
  boolean hasManagedNames() {
    return patroni != null && (patroni.isSynchronous() || !patroni.isKnown());
  }

  int countAwaitedStandbys() {
    return hasLocalCommits() ? 0 : namedCount;
  }

  /** Returns how this server replicates as a primary. */
  ReplicationSettings observeReplication(TrialSettings settings) {
    ReplicationSettings requested = settings.replication().resolveRequested();
    int awaitedCount = countAwaitedStandbys();
    Duration fallback = requested.fallbackTimeout();
    AckPoint ackPoint = requested.ackPoint();
    if (awaitedCount > 0) {
      Duration senderTimeout =
          Duration.ofMillis(Long.parseLong(getParameter(ServerParameters.SENDER_TIMEOUT)));
      fallback = patroni == null ? null : patroni.resolveFallback(fallback, senderTimeout);
      ackPoint = AckPoint.FSYNC;
    }
    return requested.withObserved(
        settings.database().nodes(),
        awaitedCount,
        fallback,
        awaitsFsync() ? ackPoint : AckPoint.RECEIVE);
  }

  /** Returns the name of the parameter that limits this server's durability. */
  String getDecidingParameter() {
    if (hasLocalCommits()) {
      return ServerParameters.SYNCHRONOUS_COMMIT;
    }
    if (namedCount == 0 || awaitsFsync()) {
      return ServerParameters.STANDBY_NAMES;
    }
    return getParameter(ServerParameters.FSYNC).equals("on")
        ? ServerParameters.SYNCHRONOUS_COMMIT
        : ServerParameters.FSYNC;
  }

  String formatOrigin(String node) {
    return Stream.of(
            ServerParameters.STANDBY_NAMES,
            ServerParameters.SYNCHRONOUS_COMMIT,
            ServerParameters.FSYNC)
        .map(name -> name + "='" + getParameter(name) + "'")
        .collect(
            Collectors.joining(
                ", ", node + " has ", patroni == null ? "" : " and " + patroni.listSettings()));
  }

  private boolean hasLocalCommits() {
    return ServerParameters.LOCAL_COMMIT_LEVELS.contains(
        getParameter(ServerParameters.SYNCHRONOUS_COMMIT));
  }

  /** Without an awaited standby, every level except off waits for the local flush. */
  private boolean awaitsFsync() {
    String level = getParameter(ServerParameters.SYNCHRONOUS_COMMIT);
    return getParameter(ServerParameters.FSYNC).equals("on")
        && !level.equals("off")
        && !(level.equals("remote_write") && namedCount > 0);
  }

  private String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }
}
