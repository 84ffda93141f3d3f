package org.lossmeter.adapters.mysql;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapters.MinimumVersion;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;

/** MySQL. A GTID's source is the UUID of the server that logged it. */
final class MysqlFlavor implements Flavor {
  @Override
  public String getType() {
    return "mysql";
  }

  @Override
  public MinimumVersion getMinimumVersion() {
    return new MinimumVersion("MySQL", "8.0.22");
  }

  @Override
  public String getServerProgram() {
    return "mysqld";
  }

  @Override
  public String getInstallProgram() {
    return "mysqld";
  }

  @Override
  public List<List<String>> listInstallCommands(
      Path installProgram, Path server, List<String> options, String scriptPath) {
    List<String> command = new ArrayList<>(List.of(installProgram.toString()));
    command.addAll(options);
    command.addAll(List.of("--initialize-insecure", "--init-file=" + scriptPath));
    return List.of(command);
  }

  @Override
  public String getControlEngine() {
    return "InnoDB";
  }

  @Override
  public String getApplierProgressSql() {
    return "@@GLOBAL.gtid_executed";
  }

  @Override
  public String getVariableOriginsSql() {
    return "SELECT variable_name AS Variable_name, variable_source AS Value FROM performance_schema.variables_info";
  }

  @Override
  public String getVariableChangesSql() {
    return "SELECT variable_name AS Variable_name, set_time AS Value FROM performance_schema.variables_info";
  }

  @Override
  public String getStatusTable() {
    return "performance_schema.global_status";
  }

  @Override
  public List<SqlRow> queryChannels(SqlSession session) throws SQLException {
    return session.queryRows("SHOW REPLICA STATUS");
  }

  @Override
  public SqlRow queryBinaryLogStatus(SqlSession session) throws SQLException {
    return session.queryRow(
        hasRenamedLogStatements(session) ? "SHOW BINARY LOG STATUS" : "SHOW MASTER STATUS");
  }

  @Override
  public boolean usesGtids(SqlRow replicaStatus) throws SQLException {
    return replicaStatus.getText("Auto_Position").equals("1");
  }

  @Override
  public String getValidationOption() {
    return "--validate-config";
  }

  @Override
  public Map<String, String> getRequiredOptions() {
    // super_read_only would prevent a replica from storing its term.
    return Map.of("gtid_mode", "ON", "enforce_gtid_consistency", "ON", "super_read_only", "OFF");
  }

  @Override
  public Map<String, String> getDefaultOptions() {
    return Map.of();
  }

  @Override
  public String translateName(String mysqlName) {
    return mysqlName;
  }

  @Override
  public GtidPosition queryApplied(SqlSession session) throws SQLException {
    return GtidPosition.parseMysqlSet(queryExecutedGtids(session), Math::min);
  }

  @Override
  public GtidPosition parseReceived(SqlRow replicaStatus) throws SQLException {
    return GtidPosition.parseMysqlSet(replicaStatus.getText("Retrieved_Gtid_Set"), Math::max);
  }

  /** Compares whole sets, because an attached server's executed set may have permanent gaps. */
  @Override
  public boolean isRelayLogApplied(SqlSession session, SqlRow replicaStatus) throws SQLException {
    return session
        .queryText(
            "SELECT GTID_SUBSET(?, @@GLOBAL.gtid_executed)",
            replicaStatus.getText("Retrieved_Gtid_Set"))
        .equals("1");
  }

  @Override
  public void startApplier(SqlSession session) throws SQLException {
    session.executeStatement("START REPLICA SQL_THREAD");
  }

  /**
   * STOP REPLICA would wait 60 seconds for the rest of a partly received transaction. With the
   * receiver stopped, the oldest system thread is the applier's coordinator.
   */
  @Override
  public void abortApplier(SqlSession session) throws SQLException {
    for (SqlRow thread :
        session.queryRows(
            "SELECT id AS id FROM information_schema.processlist WHERE user = 'system user' ORDER BY id LIMIT 1")) {
      LoadSessions.killSession(session, thread.getLong("id"));
    }
  }

  @Override
  public String prepareGtidSource(SqlSession session, long term) throws SQLException {
    return session.queryText("SELECT @@server_uuid");
  }

  @Override
  public void changeSource(
      SqlSession session, Endpoint source, AttemptPlan plan, GtidPosition primaryPosition)
      throws SQLException {
    String sql =
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST = ?, SOURCE_PORT = ?, SOURCE_USER = ?,"
            + " SOURCE_PASSWORD = ?, SOURCE_AUTO_POSITION = 1,"
            + " GET_SOURCE_PUBLIC_KEY = 1, SOURCE_SSL = ?"
            + new SettingsOptions(plan.settings(), this).formatChannelOptions();
    session.executeStatement(
        isAtLeast(session, 80_023) ? sql : sql.replaceAll("(?i)(REPLICATION )?SOURCE", "MASTER"),
        source.host(),
        source.port(),
        NodeSchema.ADMIN_USER,
        NodeSchema.derivePassword(plan),
        plan.settings().database().tls() ? 1 : 0);
  }

  @Override
  public void closeStaleSessions(SqlSession session) {
    // Every session logs under the server's UUID.
  }

  /** The server checks an account's lock before it lists the login, and this mode afterwards. */
  @Override
  public void setLoadAdmitted(SqlSession session, boolean admitted) throws SQLException {
    session.executeStatement("SET GLOBAL offline_mode = " + (admitted ? "OFF" : "ON"));
  }

  @Override
  public String queryRewindGtids(SqlSession session, GtidPosition replicaApplied)
      throws SQLException {
    return queryExecutedGtids(session);
  }

  private static String queryExecutedGtids(SqlSession session) throws SQLException {
    return session.queryText("SELECT @@GLOBAL.gtid_executed");
  }

  @Override
  public void resetBinaryLog(SqlSession session, String loggedGtids) throws SQLException {
    session.executeStatement(
        hasRenamedLogStatements(session) ? "RESET BINARY LOGS AND GTIDS" : "RESET MASTER");
    session.executeStatement("SET GLOBAL gtid_purged = ?", loggedGtids);
  }

  private static boolean hasRenamedLogStatements(SqlSession session) throws SQLException {
    return isAtLeast(session, 80_200);
  }

  private static boolean isAtLeast(SqlSession session, int versionNumber) throws SQLException {
    return session.queryText("SELECT 0 /*!" + versionNumber + " + 1 */").equals("1");
  }
}
