package org.lossmeter.adapters.mysql;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.adapters.MinimumVersion;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;

/** MariaDB. A GTID's source is its replication domain, and each term has its own. */
final class MariadbFlavor implements Flavor {
  @Override
  public String getType() {
    return "mariadb";
  }

  @Override
  public MinimumVersion getMinimumVersion() {
    return new MinimumVersion("MariaDB", "10.6");
  }

  @Override
  public String getServerProgram() {
    return "mariadbd";
  }

  @Override
  public String getInstallProgram() {
    return "mariadb-install-db";
  }

  /** Before version 10.8, the install program cannot run a script. */
  @Override
  public List<List<String>> listInstallCommands(
      Path installProgram, Path server, List<String> options, String scriptPath) {
    List<String> install = new ArrayList<>(List.of(installProgram.toString()));
    install.addAll(options);
    install.addAll(List.of("--skip-test-db", "--skip-name-resolve"));
    List<String> bootstrap =
        new ArrayList<>(List.of("sh", "-c", "exec \"$@\" <\"$0\"", scriptPath, server.toString()));
    bootstrap.addAll(options);
    bootstrap.add("--bootstrap");
    return List.of(install, bootstrap);
  }

  @Override
  public String getControlEngine() {
    return "Aria";
  }

  @Override
  public String getApplierProgressSql() {
    return "IF(@@log_slave_updates, @@gtid_binlog_pos, @@gtid_slave_pos)";
  }

  @Override
  public String getVariableOriginsSql() {
    return "SELECT variable_name AS Variable_name, global_value_origin AS Value FROM information_schema.system_variables";
  }

  @Override
  public String getVariableChangesSql() {
    return getVariableOriginsSql();
  }

  @Override
  public String getStatusTable() {
    return "information_schema.global_status";
  }

  /** Without ALL, the server lists only the connection that has no name. */
  @Override
  public List<SqlRow> queryChannels(SqlSession session) throws SQLException {
    return session.queryRows("SHOW ALL REPLICAS STATUS");
  }

  @Override
  public SqlRow queryBinaryLogStatus(SqlSession session) throws SQLException {
    return session.queryRow("SHOW MASTER STATUS");
  }

  @Override
  public boolean usesGtids(SqlRow replicaStatus) throws SQLException {
    return !replicaStatus.getText("Using_Gtid").equals("No");
  }

  @Override
  public String getValidationOption() {
    return "--help";
  }

  @Override
  public Map<String, String> getRequiredOptions() {
    return Map.of();
  }

  @Override
  public Map<String, String> getDefaultOptions() {
    // A stopping receiver contacts its primary, which delays a fence by this many seconds.
    return Map.of(
        "rpl_semi_sync_slave_kill_conn_timeout", "1", "binlog_format", "ROW", "sync_binlog", "1");
  }

  @Override
  public String translateName(String mysqlName) {
    return mysqlName
        .replace("source", "master")
        .replace("Source", "Master")
        .replace("replica", "slave")
        .replace("Replica", "Slave");
  }

  /** Without {@code log_slave_updates}, only {@code gtid_slave_pos} follows the applier. */
  @Override
  public GtidPosition queryApplied(SqlSession session) throws SQLException {
    SqlRow row =
        session.queryRow(
            "SELECT @@gtid_binlog_pos AS logged, IF(@@log_slave_updates, '', @@gtid_slave_pos) AS unlogged");
    return GtidPosition.parseMariadbList(row.getText("logged"))
        .extendTo(GtidPosition.parseMariadbList(row.getText("unlogged")));
  }

  @Override
  public GtidPosition parseReceived(SqlRow replicaStatus) throws SQLException {
    return GtidPosition.parseMariadbList(replicaStatus.getText("Gtid_IO_Pos"));
  }

  /**
   * Sequence numbers prove nothing, because a promoted node's own commits advance the same domain.
   * The applier must have committed the last received GTIDs themselves, or be idle at the
   * receiver's file position, which it never reaches if the relay log ends inside a transaction.
   */
  @Override
  public boolean isRelayLogApplied(SqlSession session, SqlRow replicaStatus) throws SQLException {
    // Despite its name, the column Gtid_Slave_Pos also includes the node's own commits.
    SqlRow node = session.queryRow("SELECT @@gtid_slave_pos AS applied, @@server_id AS id");
    Collection<GtidPosition.Gtid> received = parseReceived(replicaStatus).lastBySource().values();
    List<GtidPosition.Gtid> unapplied = new ArrayList<>(received);
    unapplied.removeAll(
        GtidPosition.parseMariadbList(node.getText("applied")).lastBySource().values());
    if (unapplied.isEmpty() && !received.isEmpty()) {
      return true;
    }
    // The applier records no GTID of its own server, and a receiver by file position none at all.
    String ownServer = "-" + node.getText("id") + "-";
    return replicaStatus.getText("Slave_SQL_Running_State").contains("has read all relay log")
        && (unapplied.stream().allMatch(gtid -> gtid.text().contains(ownServer))
            || hasReachedReceiver(replicaStatus));
  }

  /** The CHANGE MASTER of {@link #startApplier} makes the positions equal despite a backlog. */
  private boolean hasReachedReceiver(SqlRow replicaStatus) throws SQLException {
    return usesGtids(replicaStatus)
        && replicaStatus
            .getText("Master_Log_File")
            .equals(replicaStatus.getText("Relay_Master_Log_File"))
        && replicaStatus.getLong("Exec_Master_Log_Pos")
            >= replicaStatus.getLong("Read_Master_Log_Pos");
  }

  /**
   * In GTID mode, starting a thread while both are stopped deletes the relay log. Switching to the
   * applier's file position keeps it.
   */
  @Override
  public void startApplier(SqlSession session) throws SQLException {
    SqlRow status = session.queryRow("SHOW REPLICA STATUS");
    if (status.getText("Slave_IO_Running").equals("No")
        && status.getText("Slave_SQL_Running").equals("No")) {
      session.executeStatement(
          "CHANGE MASTER TO MASTER_USE_GTID = no, RELAY_LOG_FILE = ?, RELAY_LOG_POS = ?",
          status.getText("Relay_Log_File"),
          status.getLong("Relay_Log_Pos"));
    }
    session.executeStatement("START REPLICA SQL_THREAD");
  }

  @Override
  public void abortApplier(SqlSession session) throws SQLException {
    session.executeStatement("STOP REPLICA SQL_THREAD");
  }

  @Override
  public String prepareGtidSource(SqlSession session, long term) throws SQLException {
    session.executeStatement("SET GLOBAL gtid_domain_id = ?", term);
    return Long.toString(term);
  }

  /**
   * A primary refuses a replica that is ahead in a domain, so that domain starts at its own end.
   */
  @Override
  public void changeSource(
      SqlSession session, Endpoint source, AttemptPlan plan, GtidPosition primaryPosition)
      throws SQLException {
    session.executeStatement(
        "SET GLOBAL gtid_slave_pos = ?",
        queryApplied(session).limitTo(primaryPosition).formatList());
    session.executeStatement(
        "CHANGE MASTER TO MASTER_HOST = ?, MASTER_PORT = ?, MASTER_USER = ?, MASTER_PASSWORD = ?,"
            + " MASTER_USE_GTID = slave_pos, MASTER_SSL = ?"
            + new SettingsOptions(plan.settings(), this).formatChannelOptions(),
        source.host(),
        source.port(),
        NodeSchema.ADMIN_USER,
        NodeSchema.derivePassword(plan),
        plan.settings().database().tls() ? 1 : 0);
  }

  /** A session copies {@code gtid_domain_id} when the server accepts its connection. */
  @Override
  public void closeStaleSessions(SqlSession session) throws SQLException {
    LoadSessions.closePendingLogins(session);
    session.executeStatement("KILL CONNECTION USER " + NodeSchema.LOAD_USER);
  }

  /** The init script unlocks the account. */
  @Override
  public void setLoadAdmitted(SqlSession session, boolean admitted) throws SQLException {
    session.executeStatement("SET SESSION sql_log_bin = 0");
    session.executeStatement(
        "ALTER USER %s ACCOUNT %s".formatted(NodeSchema.LOAD_USER, admitted ? "UNLOCK" : "LOCK"));
  }

  /**
   * The position includes waiting commits. The replica receives the last transaction, and its
   * confirmation ends every earlier wait too. A domain has one writer, so its last GTID is its
   * whole state.
   */
  @Override
  public String queryRewindGtids(SqlSession session, GtidPosition replicaApplied)
      throws SQLException {
    GtidPosition logged = queryApplied(session);
    String domain = session.queryText("SELECT @@GLOBAL.gtid_domain_id");
    Map<String, GtidPosition.Gtid> gtids = new TreeMap<>(logged.lastBySource());
    long previous = logged.getSequence(domain) - 1;
    if (previous >= replicaApplied.getSequence(domain)) {
      gtids.computeIfPresent(
          domain,
          (unused, last) ->
              previous == 0
                  ? null
                  : new GtidPosition.Gtid(
                      previous, last.text().replaceFirst("\\d+$", Long.toString(previous))));
    }
    return new GtidPosition(gtids).formatList();
  }

  @Override
  public void resetBinaryLog(SqlSession session, String loggedGtids) throws SQLException {
    session.executeStatement("RESET MASTER");
    session.executeStatement("SET GLOBAL gtid_binlog_state = ?", loggedGtids);
  }
}
