package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.settings.ClusterCapture;

/**
 * What one running server reports to a read-only account.
 *
 * @param variables may hold secrets
 * @param origins where each variable's value comes from
 * @param persisted what {@code SET PERSIST} has stored for the next start
 * @param status the status variables
 * @param channels the rows of {@code SHOW REPLICA STATUS}
 * @param logStatus the row of {@code SHOW BINARY LOG STATUS}; empty without a binary log
 * @param installedLibraries those in {@code mysql.plugin}; empty if the account cannot read it
 * @param globalFilters the rules of {@link #FILTER_TABLE} by name; null if the account cannot read
 *     it. MariaDB has them in {@code variables}
 */
record CapturedServer(
    String address,
    Flavor flavor,
    ServerVariables variables,
    ServerVariables origins,
    ServerVariables persisted,
    ServerVariables status,
    List<SqlRow> channels,
    Map<String, String> logStatus,
    List<String> installedLibraries,
    @Nullable Map<String, String> globalFilters) {
  /** A node has this name among its omitted settings if its filters are unknown. */
  static final String FILTER_TABLE = "performance_schema.replication_applier_global_filters";

  private static final Pattern DEFAULT_ORIGIN = Pattern.compile("COMPILED|COMPILE-TIME|AUTO|");
  private static final Pattern RUN_TIME_ORIGIN = Pattern.compile("DYNAMIC|SQL");

  /**
   * These variables hold a node's position, start an action, or select diagnostics and are no
   * option.
   */
  private static final Pattern STATE_NAME =
      Pattern.compile(
          "gtid_(purged|executed|\\w+_(pos|state))|sql_replica_skip_counter|\\w+_(now|abort)|innodb_ft_aux_table|profiling");

  private static final Pattern OVERRIDING_ORIGIN = Pattern.compile("COMMAND.LINE");

  /** The servers report the origin of a default for these, whatever an option sets. */
  private static final Pattern UNTRACKED_NAME =
      Pattern.compile(
          "(default|default_tmp|enforce)_storage_engine|(tx|transaction)_isolation|time_zone|autocommit"
              + "|(character_set|collation)_server|lc_time_names|replica_parallel_mode");

  private static final Map<String, String> OPTION_BY_VARIABLE =
      Map.of("time_zone", "default_time_zone", "tx_isolation", "transaction_isolation");

  private static final List<String> DATA_PATH_NAMES =
      List.of(
          "datadir",
          "log_bin_basename",
          "relay_log_basename",
          "innodb_data_home_dir",
          "innodb_log_group_home_dir",
          "innodb_undo_directory");

  static CapturedServer queryServer(String address, Flavor flavor, SqlSession session)
      throws SQLException {
    ServerVariables variables = ServerVariables.querySystemVariables(session);
    return new CapturedServer(
        address,
        flavor,
        variables,
        ServerVariables.queryVariables(session, flavor.getVariableOriginsSql()),
        variables.isEnabled("persisted_globals_load")
            ? ServerVariables.queryVariables(
                session,
                "SELECT variable_name AS Variable_name, variable_value AS Value FROM performance_schema.persisted_variables")
            : ServerVariables.normalizeNames(Map.of()),
        ServerVariables.queryVariables(session, "SHOW GLOBAL STATUS"),
        flavor.queryChannels(session),
        variables.isEnabled("log_bin") ? flavor.queryBinaryLogStatus(session).values() : Map.of(),
        flavor instanceof MysqlFlavor ? queryInstalledLibraries(session) : List.of(),
        flavor instanceof MysqlFlavor ? queryGlobalFilters(session) : Map.of());
  }

  private static @Nullable Map<String, String> queryGlobalFilters(SqlSession session)
      throws SQLException {
    Map<String, String> filters = new TreeMap<>();
    try {
      for (SqlRow row :
          session.queryRows(
              "SELECT filter_name AS name, filter_rule AS rule FROM " + FILTER_TABLE)) {
        filters.put(row.getText("name"), row.getText("rule"));
      }
    } catch (SQLException e) {
      if (MysqlCapturer.isPrivilegeError(e)) {
        return null;
      }
      throw e;
    }
    // Without the performance schema, the table is empty whatever the filters are.
    return session.queryText("SELECT @@performance_schema").equals("0") ? null : filters;
  }

  /** A channel reports its filters, including the global ones. */
  private boolean hasUnreadFilters() {
    return globalFilters == null && channels.isEmpty();
  }

  private static List<String> queryInstalledLibraries(SqlSession session) throws SQLException {
    List<String> libraries = new ArrayList<>();
    try {
      for (SqlRow row : session.queryRows("SELECT dl FROM mysql.plugin")) {
        libraries.add(row.getText("dl"));
      }
    } catch (SQLException e) {
      // CaptureInspection names the grant if the server files do not answer the question.
      if (!MysqlCapturer.isPrivilegeError(e)) {
        throw e;
      }
    }
    return libraries;
  }

  /** A promoted replica may keep its stopped channel. */
  boolean isPrimary() {
    return channels.stream()
        .map(CapturedServer::normalizeRow)
        .noneMatch(CapturedServer::isReceiving);
  }

  /** Returns the channel that receives, whose names are normalized as those of variables are. */
  List<ServerVariables> listRunningChannels() {
    return channels.stream()
        .map(CapturedServer::normalizeRow)
        .filter(CapturedServer::isReceiving)
        .toList();
  }

  ClusterCapture.Node describeNode() {
    List<String> lines = new ArrayList<>(List.of("[mysqld]"));
    if (flavor instanceof MysqlFlavor) {
      lines.add(formatLine("plugin_load", String.join(";", listSemiSyncLibraries())));
    }
    lines.add(variables.isEnabled("log_bin") ? "log_bin" : "skip_log_bin");
    Map<String, ClusterCapture.Origin> originByName = new TreeMap<>();
    for (String name : listCapturedNames()) {
      if (isOmitted(name)) {
        continue;
      }
      // Not every variable is an option too.
      String prefix = ServerVariables.affectsDurability(name) ? "" : "loose_";
      lines.add(
          formatLine(
              prefix + OPTION_BY_VARIABLE.getOrDefault(name, variables.getServerName(name)),
              isStartupFlag(name) && persisted.hasVariable(name)
                  ? persisted.getText(name)
                  : variables.getText(name)));
      if (ReplicationFacts.isReplicationVariable(name)
          || name.equals(ServerVariables.SOURCE_ENABLED)
          || (name.matches("(super_)?read_only")
              && variables.isEnabled(name)
              && !persisted.hasVariable(name))) {
        findOrigin(name).ifPresent(origin -> originByName.put(name, origin));
      }
    }
    installedLibraries.stream()
        .filter(PluginLists::isSemiSync)
        .forEach(library -> originByName.put(library, ClusterCapture.Origin.OVERRIDE));
    lines.addAll(listStartupOptions());
    listFilterRows().stream().flatMap(this::formatFilters).distinct().forEach(lines::add);
    // A trial assigns its own IDs. The captured one is only compared with the files'.
    lines.add(formatLine(ServerIds.NAME, variables.getText(ServerIds.NAME)));
    findOrigin(ServerIds.NAME).ifPresent(origin -> originByName.put(ServerIds.NAME, origin));
    return new ClusterCapture.Node(
        address,
        variables.getText("version"),
        lines,
        List.of(),
        Stream.concat(
                listCapturedNames().stream()
                    .filter(name -> isOmitted(name) && !name.equals(ServerIds.NAME))
                    .map(variables::getServerName),
                hasUnreadFilters() ? Stream.of(FILTER_TABLE) : Stream.empty())
            .toList(),
        originByName);
  }

  /** A primary applies its own filters, or those of its stopped channel, once it is a replica. */
  private List<ServerVariables> listFilterRows() {
    List<ServerVariables> rows = new ArrayList<>(listRunningChannels());
    if (isPrimary()) {
      rows.add(variables);
      rows.add(ServerVariables.normalizeNames(Objects.requireNonNullElse(globalFilters, Map.of())));
      channels.stream().map(CapturedServer::normalizeRow).forEach(rows::add);
    }
    rows.add(ServerVariables.normalizeNames(logStatus));
    return rows;
  }

  /**
   * Returns a clause for each fact that a trial runs without, unless it is known to be harmless.
   */
  List<String> listUnreproducedFacts() {
    List<String> facts = new ArrayList<>();
    for (ServerVariables channel : listRunningChannels()) {
      for (String column : ReplicationFacts.listUnreproducedColumns(channel, variables)) {
        String value = channel.getText(column);
        facts.add(
            "the channel of %s has %s%s"
                .formatted(
                    address,
                    channel.getServerName(column),
                    // The value of an unknown column may be a secret.
                    value.matches("(?i)[\\d, ]+|no") ? " = " + value : ""));
      }
    }
    for (String name : listCapturedNames()) {
      if (isOmitted(name)
          && !variables.getText(name).isEmpty()
          && !OptionIsolation.isKnownName(variables.getServerName(name))) {
        facts.add(
            "%s sets %s, which may be an address, a path or a secret"
                .formatted(address, variables.getServerName(name)));
      }
    }
    for (String name : new TreeSet<>(persisted.values().keySet())) {
      if (variables.hasVariable(name)
          && !isPersisted(name)
          && (ReplicationFacts.isReplicationVariable(name)
              || name.equals(ServerIds.NAME)
              || (name.equals(ServerVariables.SOURCE_ENABLED)
                  && isPrimary()
                  && variables.isEnabled(name)))) {
        facts.add(
            "%s has persisted another value of %s for its next start"
                .formatted(address, variables.getServerName(name)));
      }
    }
    for (String name : List.of("init_connect", "init_replica")) {
      if (!StartupSql.hasOnlyIsolatedStatements(
          new ServerOption(name, variables.getText(name), address))) {
        facts.add(
            "%s of %s changes replication or runs other code"
                .formatted(variables.getServerName(name), address));
      }
    }
    facts.addAll(listHarmfulStatus());
    return facts;
  }

  private List<String> listHarmfulStatus() {
    List<String> facts = new ArrayList<>();
    if (isPrimary()
        && variables.isEnabled(ServerVariables.SOURCE_ENABLED)
        && !status.isEnabled("rpl_semi_sync_source_status")) {
      facts.add(
          "%s has fallen back to async replication: %s"
              .formatted(address, status.describeVariable("rpl_semi_sync_source_status")));
    }
    if (status.getText("innodb_redo_log_enabled").equals("OFF")) {
      facts.add(
          "%s cannot recover from a crash: %s"
              .formatted(address, status.describeVariable("innodb_redo_log_enabled")));
    }
    if (status.getCount("replica_skipped_errors") > 0) {
      facts.add(
          "%s has skipped replicated writes: %s"
              .formatted(address, status.describeVariable("replica_skipped_errors")));
    }
    if (hasUnreadFilters() && status.getCount("com_change_repl_filter") > 0) {
      facts.add(
          "%s changed its replication filters at run time, which only an account with SELECT on %s can read"
              .formatted(address, FILTER_TABLE));
    }
    return facts;
  }

  List<String> listTmpfsSettings() {
    return DATA_PATH_NAMES.stream()
        .filter(name -> ServerFaults.isTmpfsPath(variables.getText(name)))
        .map(name -> name + " of " + address)
        .toList();
  }

  /** MariaDB has no variable for these options, but its status shows their effect. */
  private List<String> listStartupOptions() {
    List<String> lines = new ArrayList<>();
    if (status.hasVariable("rpl_status")) {
      lines.add(
          formatLine(
              "init_rpl_role",
              status.getText("rpl_status").endsWith("MASTER") ? "MASTER" : "SLAVE"));
    }
    // A server that syncs its files has done so during its start.
    if (status.getText("syncs").equals("0") && variables.isEnabled("log_bin")) {
      lines.add("debug_no_sync");
    }
    return lines;
  }

  private List<String> listCapturedNames() {
    return variables.values().keySet().stream().filter(this::isCaptured).sorted().toList();
  }

  /** A default of a durability setting must override the user's files too. */
  private boolean isCaptured(String name) {
    boolean hasValue = !variables.getText(name).isEmpty();
    return (!DEFAULT_ORIGIN.matcher(origins.getText(name)).matches()
            || ServerVariables.affectsDurability(name)
            || (UNTRACKED_NAME.matcher(name).matches() && hasValue)
            || (isStartupFlag(name) && persisted.hasVariable(name)))
        && !name.equals("log_bin")
        && !STATE_NAME.matcher(name).matches()
        && (hasValue || !name.equals("innodb_flush_method"));
  }

  private boolean isOmitted(String name) {
    return OptionPolicy.INSTANCE.isOverridden(name, variables.getText(name))
        && !isStartupFlag(name);
  }

  /** What a failover tool sets at run time says nothing of how the server restarts. */
  private boolean isStartupFlag(String name) {
    return name.matches("(super_)?read_only|skip_replica_start")
        && (persisted.hasVariable(name)
            || !RUN_TIME_ORIGIN.matcher(origins.getText(name)).matches());
  }

  /** Is empty for a default. */
  private Optional<ClusterCapture.Origin> findOrigin(String name) {
    String origin = origins.getText(name);
    if (isPersisted(name) || OVERRIDING_ORIGIN.matcher(origin).matches()) {
      return Optional.of(ClusterCapture.Origin.OVERRIDE);
    }
    // RESET PERSIST leaves a variable's value and origin until the next start.
    if (RUN_TIME_ORIGIN.matcher(origin).matches() || origin.equals("PERSISTED")) {
      return Optional.of(ClusterCapture.Origin.RUN_TIME);
    }
    return DEFAULT_ORIGIN.matcher(origin).matches()
        ? Optional.empty()
        : Optional.of(ClusterCapture.Origin.FILE);
  }

  /** Returns whether the running value of {@code name} is stored for the next start. */
  private boolean isPersisted(String name) {
    String stored = persisted.getText(name);
    String running = variables.getText(name);
    return persisted.hasVariable(name)
        && (running.matches("ON|OFF")
            ? ServerVariables.isOn(stored) == ServerVariables.isOn(running)
                && stored.matches("(?i)on|off|true|false|[01]")
            : stored.equalsIgnoreCase(running));
  }

  private List<String> listSemiSyncLibraries() {
    return ServerVariables.SEMI_SYNC_FLAGS.stream()
        .filter(variables::hasVariable)
        .map(
            flag ->
                variables
                    .getServerName(flag)
                    .replaceFirst("rpl_semi_sync_(\\w+)_enabled", "semisync_$1.so"))
        .toList();
  }

  /** The status lists each filter under the name of its option. */
  private Stream<String> formatFilters(ServerVariables row) {
    return ReplicationFilters.parseStatus(
            new SqlRow(new TreeMap<>(row.values())), flavor, variables)
        .options()
        .stream()
        .filter(option -> ReplicationFilters.isFilter(option.name()))
        .map(option -> formatLine(option.name(), String.valueOf(option.value())));
  }

  private static String formatLine(String name, String value) {
    return name.toLowerCase(Locale.ROOT)
        + " = \""
        + value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n")
        + "\"";
  }

  private static ServerVariables normalizeRow(SqlRow row) {
    return ServerVariables.normalizeNames(row.values());
  }

  private static boolean isReceiving(ServerVariables channel) {
    return !channel.getText("replica_io_running").equals("No");
  }
}
