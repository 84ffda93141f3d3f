package org.lossmeter.adapters.postgresql;

import static org.lossmeter.adapters.postgresql.ServerFiles.ALTERED_FILE;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.settings.ClusterCapture;

/**
 * What one running server reports to an account with {@code pg_monitor}.
 *
 * @param streaming whether its WAL receiver is connected
 * @param parameters the server's own values, apart from unchanged defaults. They may hold secrets
 * @param sources for each of {@code parameters} that is no default, the name of its file or else
 *     its {@code pg_settings.source}
 * @param pendingNames the parameters whose value a restart changes
 * @param dataPaths the data directory and the tablespaces' locations, by description
 * @param senders the rows of {@code pg_stat_replication}
 * @param inactiveSlots the names of the slots whose consumer is not connected
 */
record CapturedServer(
    String address,
    String version,
    boolean primary,
    boolean streaming,
    boolean replayPaused,
    boolean managedByPatroni,
    SortedMap<String, String> parameters,
    Map<String, String> sources,
    List<String> pendingNames,
    Map<String, String> dataPaths,
    List<Sender> senders,
    List<String> inactiveSlots,
    List<CommitOverride> overrides) {
  /** Stands for a value of which only the presence matters. */
  private static final String OMITTED_VALUE = "omitted";

  /** The driver sets these on every connection, which hides the server's values. */
  private static final List<String> HIDDEN_NAMES = List.of("DateStyle", "TimeZone");

  private static final String PATH_QUERY =
      """
      SELECT 'data_directory' AS name, current_setting('data_directory') AS path
      UNION ALL SELECT 'pg_wal', current_setting('data_directory') || '/pg_wal'
      UNION ALL SELECT 'tablespace ' || spcname, pg_tablespace_location(oid) FROM pg_tablespace
      """;

  /** A log receiver and a logical subscriber replay nothing. */
  record Sender(String name, boolean replaysLog) {}

  private static final String PARAMETER_QUERY =
      """
      SELECT name, setting, source, regexp_replace(sourcefile, '.*/', '') AS file FROM pg_settings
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
    Map<String, String> sources = new TreeMap<>();
    for (SqlRow row : session.queryRows(PARAMETER_QUERY)) {
      if (row.getText("source").matches("database|user|database user")) {
        throw new UsageException(
            "%s: the account's own %s setting hides the server's value of %s; capture with an account that has none"
                .formatted(address, row.getText("source"), row.getText("name")));
      }
      parameters.put(row.getText("name"), row.getText("setting"));
      if (!row.getText("source").equals("default")) {
        sources.put(
            row.getText("name"), row.getText(row.getText("file").isEmpty() ? "source" : "file"));
      }
    }
    Map<String, String> dataPaths = new TreeMap<>();
    for (SqlRow row : session.queryRows(PATH_QUERY)) {
      dataPaths.put(row.getText("name"), row.getText("path"));
    }
    List<Sender> senders = new ArrayList<>();
    for (SqlRow row : session.queryRows(SENDER_QUERY)) {
      senders.add(new Sender(row.getText("application_name"), row.getText("replays").equals("t")));
    }
    return new CapturedServer(
        address,
        session.queryText("SHOW server_version"),
        session.queryText("SELECT pg_is_in_recovery()").equals("f"),
        !session
            .queryRows("SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
            .isEmpty(),
        session
            .queryText("SELECT CASE WHEN pg_is_in_recovery() THEN pg_is_wal_replay_paused() END")
            .equals("t"),
        PatroniSettings.isStartedByPatroni(session),
        parameters,
        sources,
        queryNames(session, "SELECT name FROM pg_settings WHERE pending_restart ORDER BY 1"),
        dataPaths,
        senders,
        queryNames(
            session,
            "SELECT slot_name AS name FROM pg_replication_slots WHERE NOT active ORDER BY 1"),
        CommitOverrides.queryWeakOverrides(session));
  }

  private static List<String> queryNames(SqlSession session, String sql) throws SQLException {
    List<String> names = new ArrayList<>();
    for (SqlRow row : session.queryRows(sql)) {
      names.add(row.getText("name"));
    }
    return names;
  }

  /** Returns whether {@code name} has a value that overrides every ordinary configuration file. */
  boolean isOverriding(String name) {
    return Set.of(ALTERED_FILE, "command line", "global").contains(sources.getOrDefault(name, ""));
  }

  /** Returns the origins of the replication parameters among {@code names}. */
  Map<String, ClusterCapture.Origin> selectOrigins(Set<String> names) {
    Map<String, ClusterCapture.Origin> origins = new TreeMap<>();
    sources.forEach(
        (name, source) -> {
          // Patroni writes that file from its own configuration at each start.
          boolean generated = managedByPatroni && source.equals(PostgresqlSetup.CONFIGURATION_FILE);
          if (names.contains(name) && ReplicationFacts.isReplicationParameter(name)) {
            origins.put(
                name,
                source.equals(ALTERED_FILE)
                    ? ClusterCapture.Origin.PERSISTED
                    : generated
                        ? ClusterCapture.Origin.GENERATED
                        : isOverriding(name)
                            ? ClusterCapture.Origin.OVERRIDE
                            : ClusterCapture.Origin.FILE);
          }
        });
    return origins;
  }

  /** Returns the names of the parameters that may be set, and are not among {@code selected}. */
  List<String> listOmittedNames(Set<String> selected) {
    return Stream.concat(parameters.keySet().stream(), HIDDEN_NAMES.stream())
        .filter(name -> !selected.contains(name))
        .distinct()
        .toList();
  }

  /**
   * Returns a clause for each fact that a trial runs without, unless it is known to be harmless.
   */
  List<String> listUnreproducedFacts() {
    List<String> facts = new ArrayList<>();
    for (String name : listOmittedNames(selectParameters().keySet())) {
      String value = getValue(name);
      if (!value.isEmpty()
          && !PostgresqlFormat.INSTANCE.isIsolated(name.toLowerCase(Locale.ROOT), value)) {
        facts.add(
            "%s sets %s, which may be an address, a path or a secret".formatted(address, name));
      }
    }
    pendingNames.stream()
        .filter(ReplicationFacts::isReplicationParameter)
        .forEach(name -> facts.add("%s changes %s at its next restart".formatted(address, name)));
    if (replayPaused) {
      facts.add(address + " has paused its replay");
    }
    return facts;
  }

  List<String> listTmpfsSettings() {
    return dataPaths.entrySet().stream()
        .filter(entry -> ServerFaults.isTmpfsPath(entry.getValue()))
        .map(entry -> entry.getKey() + " of " + address)
        .toList();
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
        .filter(
            NodeConfiguration.TIMING_OPTION
                .asMatchPredicate()
                .or(option -> option.matches("user=\\w+")))
        .map(option -> " " + option)
        .collect(Collectors.joining("", "application_name='" + getStandbyName() + "'", ""));
  }
}
