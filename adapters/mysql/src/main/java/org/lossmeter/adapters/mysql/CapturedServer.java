package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.settings.ClusterCapture;

/**
 * What one running server reports to a read-only account.
 *
 * @param variables may hold secrets
 * @param origins where each variable's value comes from
 * @param status the semi-sync status variables
 * @param channels the rows of {@code SHOW REPLICA STATUS}
 * @param logStatus the row of {@code SHOW BINARY LOG STATUS}; empty without a binary log
 */
record CapturedServer(
    String address,
    Flavor flavor,
    ServerVariables variables,
    ServerVariables origins,
    ServerVariables status,
    List<SqlRow> channels,
    Map<String, String> logStatus) {
  private static final Pattern DEFAULT_ORIGIN = Pattern.compile("COMPILED|COMPILE-TIME|AUTO|");
  private static final Pattern RUN_TIME_ORIGIN = Pattern.compile("DYNAMIC|SQL");

  /** These variables hold a node's position, or start an action. */
  private static final Pattern STATE_NAME =
      Pattern.compile(
          "gtid_(purged|executed|\\w+_(pos|state))|sql_replica_skip_counter|\\w+_(now|abort)");

  static CapturedServer queryServer(String address, Flavor flavor, SqlSession session)
      throws SQLException {
    ServerVariables variables = ServerVariables.querySystemVariables(session);
    return new CapturedServer(
        address,
        flavor,
        variables,
        ServerVariables.queryVariables(session, flavor.getVariableOriginsSql()),
        ServerVariables.queryVariables(session, "SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_%'"),
        flavor.queryChannels(session),
        variables.isEnabled("log_bin") ? flavor.queryBinaryLogStatus(session).values() : Map.of());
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
    List<String> omitted = new ArrayList<>();
    if (flavor instanceof MysqlFlavor) {
      lines.add(formatLine("plugin_load", String.join(";", listSemiSyncLibraries())));
    }
    lines.add(variables.isEnabled("log_bin") ? "log_bin" : "skip_log_bin");
    new TreeMap<>(variables.values())
        .forEach(
            (name, value) -> {
              String serverName = variables.getServerName(name);
              if (!isCaptured(name)) {
                return;
              }
              if (OptionPolicy.INSTANCE.isOverridden(name, value) && !isStartupFlag(name)) {
                omitted.add(serverName);
              } else {
                // Not every variable is an option too.
                String prefix = ServerVariables.affectsDurability(name) ? "" : "loose_";
                lines.add(formatLine(prefix + serverName, value));
              }
            });
    Stream.concat(
            listRunningChannels().stream(), Stream.of(ServerVariables.normalizeNames(logStatus)))
        .flatMap(CapturedServer::formatFilters)
        .forEach(lines::add);
    return new ClusterCapture.Node(
        address, variables.getText("version"), lines, List.of(), omitted);
  }

  /**
   * A default of a durability setting must override the user's files too. The storage engine always
   * has the origin of a default.
   */
  private boolean isCaptured(String name) {
    boolean changed = !DEFAULT_ORIGIN.matcher(origins.getText(name)).matches();
    return (changed
            || ServerVariables.affectsDurability(name)
            || name.equals("default_storage_engine"))
        && !name.equals("log_bin")
        && !STATE_NAME.matcher(name).matches()
        && !(name.equals("innodb_flush_method") && variables.getText(name).isEmpty());
  }

  /** What a failover tool sets at run time says nothing of how the server restarts. */
  private boolean isStartupFlag(String name) {
    return name.matches("(super_)?read_only|skip_replica_start")
        && !RUN_TIME_ORIGIN.matcher(origins.getText(name)).matches();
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
  private static Stream<String> formatFilters(ServerVariables row) {
    return new TreeMap<>(row.values())
        .entrySet().stream()
            .filter(
                column ->
                    column.getKey().matches("(binlog|replicate)_(wild_)?(do|ignore)_(db|table)"))
            .flatMap(
                column ->
                    Stream.of(column.getValue().split(","))
                        .filter(value -> !value.isEmpty())
                        .map(value -> formatLine(column.getKey(), value)));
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
