package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/**
 * The durability and replication parameters of a running server.
 *
 * @param parameters has {@code synchronous_standby_names} without the names, such as {@code ANY 1}
 * @param awaitedCount the number of standbys that {@code synchronous_standby_names} requires
 * @param patroni null unless Patroni started the server
 */
record ServerConfiguration(
    SortedMap<String, String> parameters, int awaitedCount, @Nullable PatroniSettings patroni) {
  private static final Pattern STANDBY_QUORUM =
      Pattern.compile("(ANY|FIRST)?\\s*(\\d{1,9})\\s*\\(");

  private static final String QUERY =
      """
      SELECT name, setting FROM pg_settings WHERE name IN ('fsync', 'full_page_writes',
        'max_slot_wal_keep_size', 'recovery_min_apply_delay', 'synchronous_commit',
        'synchronous_standby_names', 'wal_keep_size', 'wal_level', 'wal_receiver_timeout',
        'wal_sender_timeout', 'wal_sync_method', 'wal_writer_delay')
      """;

  static ServerConfiguration queryConfiguration(SqlSession session)
      throws SQLException, IOException {
    SortedMap<String, String> parameters = new TreeMap<>();
    for (SqlRow row : session.queryRows(QUERY)) {
      parameters.put(row.getText("name"), row.getText("setting"));
    }
    return parseParameters(parameters, PatroniSettings.querySettings(session));
  }

  static ServerConfiguration parseParameters(
      SortedMap<String, String> parameters, @Nullable PatroniSettings patroni) {
    String names = parameters.getOrDefault(ServerParameters.STANDBY_NAMES, "").strip();
    Matcher quorum = STANDBY_QUORUM.matcher(names.toUpperCase(Locale.ROOT));
    int awaitedCount = 0;
    if (quorum.lookingAt()) {
      awaitedCount = Integer.parseInt(quorum.group(2));
      parameters.put(
          ServerParameters.STANDBY_NAMES,
          Objects.requireNonNullElse(quorum.group(1), "FIRST") + " " + awaitedCount);
    } else if (!names.isEmpty()) {
      awaitedCount = 1;
      parameters.put(ServerParameters.STANDBY_NAMES, "FIRST 1");
    }
    return new ServerConfiguration(parameters, awaitedCount, patroni);
  }

  /** Returns the parameters that a failover does not change, together with Patroni's settings. */
  SortedMap<String, String> listSettings(ReplicationMode mode) {
    SortedMap<String, String> settings = new TreeMap<>(parameters);
    if (patroni != null) {
      settings.putAll(patroni.values());
    }
    // Patroni sets it by role, and in sync mode its count follows the surviving standbys.
    if (patroni != null || mode == ReplicationMode.SYNC) {
      settings.remove(ServerParameters.STANDBY_NAMES);
    }
    return settings;
  }

  /** Applies to standbys too, because a promoted standby keeps its parameters. */
  @Nullable SettingConflict findConflict(TrialSettings settings, boolean primary) {
    int expectedCount = ServerParameters.countAwaitedStandbys(settings);
    // Patroni sets synchronous_standby_names only on a primary, and a loop after a standby has
    // joined.
    boolean pending =
        patroni != null
            && (!primary
                || (awaitedCount < expectedCount && patroni.awaitsStandbys(expectedCount)));
    if (awaitedCount != expectedCount && !pending) {
      return createConflict(
          ServerParameters.STANDBY_NAMES,
          "replication.mode cannot be %s, which waits for %s of the standbys"
              .formatted(settings.replication().mode().getLabel(), expectedCount));
    }
    String expectedLevel = ServerParameters.getCommitLevel(settings);
    String level = getParameter(ServerParameters.SYNCHRONOUS_COMMIT);
    boolean syncs = getParameter(ServerParameters.FSYNC).equals("on");
    // Without an awaited standby, every level except off waits for the local flush alone. Without
    // fsync, a standby's flush is only a write.
    boolean levelMatches =
        expectedCount == 0
            ? level.equals("off") == expectedLevel.equals("off")
            : level.equals(expectedLevel)
                || (!syncs && level.equals("on") && expectedLevel.equals("remote_write"));
    if (!levelMatches) {
      return createConflict(
          ServerParameters.SYNCHRONOUS_COMMIT,
          "replication.mode and replication.ack_point, which mean "
              + expectedLevel
              + ", do not describe it"
              + (settings.database().cluster() == null
                  ? "; name the level in database.settings.synchronous_commit"
                  : ""));
    }
    if (!syncs && expectedCount > 0 && settings.replication().ackPoint() == AckPoint.FSYNC) {
      return createConflict(ServerParameters.FSYNC, "replication.ack_point must be receive");
    }
    if (patroni != null) {
      return patroni.findConflict(settings.replication());
    }
    return settings.replication().fallbackTimeout() == null
        ? null
        : createConflict(
            ServerParameters.STANDBY_NAMES,
            "replication.fallback_timeout must be never: Patroni does not manage this server");
  }

  private String getParameter(String name) {
    return parameters.getOrDefault(name, "");
  }

  private SettingConflict createConflict(String name, String requirement) {
    return new SettingConflict(name, "'" + getParameter(name) + "'", requirement);
  }
}
