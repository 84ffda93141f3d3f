package org.lossmeter.adapters.postgresql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.CommitOverride;

/**
 * What one running server reports to an account with {@code pg_monitor}.
 *
 * @param streaming whether its WAL receiver is connected
 * @param parameters the server's own values, apart from unchanged defaults. They may hold secrets
 * @param senders the rows of {@code pg_stat_replication}
 * @param inactiveSlots the names of the slots whose consumer is not connected
 */
record CapturedServer(
    String address,
    String version,
    boolean primary,
    boolean streaming,
    boolean managedByPatroni,
    SortedMap<String, String> parameters,
    List<Sender> senders,
    List<String> inactiveSlots,
    List<CommitOverride> overrides) {
  /** Stands for a value of which only the presence matters. */
  private static final String OMITTED_VALUE = "omitted";

  /** A log receiver and a logical subscriber replay nothing. */
  record Sender(String name, boolean replaysLog) {}

  private static final String PARAMETER_QUERY =
      """
      SELECT name, setting, source FROM pg_settings
      WHERE context <> 'internal' AND (source IN ('configuration file', 'command line') OR name IN (%s))
      """
          .formatted(ServerConfiguration.REPORTED_NAMES);

  /** A base backup has a sender too. */
  private static final String SENDER_QUERY =
      """
      SELECT application_name, replay_lsn IS NOT NULL AND slot_type IS DISTINCT FROM 'logical' AS replays
      FROM pg_stat_replication LEFT JOIN pg_replication_slots ON active_pid = pid
      WHERE state <> 'backup' ORDER BY 1, 2 DESC
      """;

  static CapturedServer queryServer(String address, SqlSession session) throws SQLException {
    if (!session.queryText("SELECT pg_has_role('pg_monitor', 'usage')").equals("t")) {
      throw new UsageException(
          "%s: the account lacks a grant; run GRANT pg_monitor TO %s"
              .formatted(address, session.queryText("SELECT quote_ident(current_user)")));
    }
    SortedMap<String, String> parameters = new TreeMap<>();
    for (SqlRow row : session.queryRows(PARAMETER_QUERY)) {
      if (row.getText("source").matches("database|user|database user")) {
        throw new UsageException(
            "%s: the account's own %s setting hides the server's value of %s; capture with an account that has none"
                .formatted(address, row.getText("source"), row.getText("name")));
      }
      parameters.put(row.getText("name"), row.getText("setting"));
    }
    List<Sender> senders = new ArrayList<>();
    for (SqlRow row : session.queryRows(SENDER_QUERY)) {
      senders.add(new Sender(row.getText("application_name"), row.getText("replays").equals("t")));
    }
    List<String> inactiveSlots = new ArrayList<>();
    for (SqlRow row :
        session.queryRows(
            "SELECT slot_name FROM pg_replication_slots WHERE NOT active ORDER BY 1")) {
      inactiveSlots.add(row.getText("slot_name"));
    }
    return new CapturedServer(
        address,
        session.queryText("SHOW server_version"),
        session.queryText("SELECT pg_is_in_recovery()").equals("f"),
        !session
            .queryRows("SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
            .isEmpty(),
        PatroniSettings.isStartedByPatroni(session),
        parameters,
        senders,
        inactiveSlots,
        CommitOverrides.queryOverrides(session));
  }

  String getValue(String name) {
    return parameters.getOrDefault(name, "");
  }

  /** Returns the name under which this server replicates, or would as a standby. */
  String getStandbyName() {
    return UserConfiguration.findStandbyName(
        getValue("primary_conninfo"), getValue("cluster_name"));
  }

  StandbyNames getAwaitedNames() {
    return StandbyNames.parseValue(getValue(ServerParameters.STANDBY_NAMES));
  }

  /** Returns the parameters that a trial needs, without an address, a path or a secret. */
  Map<String, String> selectParameters() {
    Map<String, String> selected = new LinkedHashMap<>();
    parameters.forEach(
        (name, value) -> {
          if (name.matches(
              "primary_slot_name|restore_command|recovery_target(_lsn|_name|_time|_xid)")) {
            selectPresence(name, value, selected);
          } else if (name.matches(
                  "synchronous_standby_names|shared_preload_libraries|recovery_target")
              || isPortable(name, value)) {
            selected.put(name, value);
          }
        });
    selected.put("primary_conninfo", formatConnectionOptions());
    return selected;
  }

  static boolean isPortable(String name, String value) {
    return !PostgresqlFormat.INSTANCE.isIsolated(name, value)
        && !PostgresqlFormat.INSTANCE.isOverridden(name, value);
  }

  /** The server checks the syntax of a recovery target, which is no secret. */
  private static void selectPresence(String name, String value, Map<String, String> selected) {
    selected.put(
        name, value.isEmpty() || name.startsWith("recovery_target") ? value : OMITTED_VALUE);
  }

  private String formatConnectionOptions() {
    return UserConfiguration.parseConnectionOptions(getValue("primary_conninfo"))
        .entrySet()
        .stream()
        .map(option -> option.getKey() + "=" + option.getValue())
        .filter(NodeConfiguration.TIMING_OPTION.asMatchPredicate())
        .map(option -> " " + option)
        .collect(Collectors.joining("", "application_name='" + getStandbyName() + "'", ""));
  }
}
