package org.lossmeter.adapters.mysql;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapters.MinimumVersion;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;

/** What differs between MySQL and MariaDB. Implementations are stateless. */
interface Flavor {
  /** Returns the {@code database.type}. */
  String getType();

  MinimumVersion getMinimumVersion();

  String getServerProgram();

  String getInstallProgram();

  /**
   * Returns the commands that create a data directory and run the script at {@code scriptPath}.
   *
   * @param options the server options that each command needs, with the data directory
   */
  List<List<String>> listInstallCommands(
      Path installProgram, Path server, List<String> options, String scriptPath);

  /** Returns a crash-safe engine, with a log of its own if the server has such an engine. */
  String getControlEngine();

  /** Returns a SQL expression whose value changes whenever the applier commits. */
  String getApplierProgressSql();

  /** Returns the table of global status variables. */
  String getStatusTable();

  /** Returns a query like {@code SHOW VARIABLES}, with each value's origin as the value. */
  String getVariableOriginsSql();

  /**
   * Like {@link #getVariableOriginsSql}, with a value that {@code SET GLOBAL} changes. MariaDB
   * reveals only a variable's first such change.
   */
  String getVariableChangesSql();

  /** Returns the {@code SHOW REPLICA STATUS} of every replication channel. */
  List<SqlRow> queryChannels(SqlSession session) throws SQLException;

  /** Returns the binary log's position and filters. */
  SqlRow queryBinaryLogStatus(SqlSession session) throws SQLException;

  /** Returns whether a replica positions itself by GTID, given {@code SHOW REPLICA STATUS}. */
  boolean usesGtids(SqlRow replicaStatus) throws SQLException;

  /** Returns the option with which the server checks its other options and exits. */
  String getValidationOption();

  /** Returns the options that the measurement needs on this flavor only. */
  Map<String, String> getRequiredOptions();

  /** Returns where a server without the user's files departs from the vendor's defaults. */
  Map<String, String> getDefaultOptions();

  /** Translates a variable or column name from MySQL's spelling into this flavor's. */
  String translateName(String mysqlName);

  /** Returns the transactions that the node has committed. */
  GtidPosition queryApplied(SqlSession session) throws SQLException;

  /** Returns the complete transactions in the relay log, given {@code SHOW REPLICA STATUS}. */
  GtidPosition parseReceived(SqlRow replicaStatus) throws SQLException;

  /**
   * Returns whether the node has applied its whole relay log, given {@code SHOW REPLICA STATUS}.
   */
  boolean isRelayLogApplied(SqlSession session, SqlRow replicaStatus) throws SQLException;

  /** Starts the applier without discarding the relay log. */
  void startApplier(SqlSession session) throws SQLException;

  /** Asks the applier to stop, even if the relay log ends inside a transaction. */
  void abortApplier(SqlSession session) throws SQLException;

  /** Returns the GTID source of the transactions that the node will log in {@code term}. */
  String prepareGtidSource(SqlSession session, long term) throws SQLException;

  /** Points a stopped replica at a primary that has committed {@code primaryPosition}. */
  void changeSource(
      SqlSession session, Endpoint source, AttemptPlan plan, GtidPosition primaryPosition)
      throws SQLException;

  /** Closes the load account's sessions that would log under an earlier term's GTID source. */
  void closeStaleSessions(SqlSession session) throws SQLException;

  /**
   * Allows or refuses logins of the load's account, until the server restarts. A login that escapes
   * the refusal is already listed under that account when this method returns.
   */
  void setLoadAdmitted(SqlSession session, boolean admitted) throws SQLException;

  /**
   * Returns, in the server's notation, the GTIDs from which a rewound replica follows this primary.
   * They omit a commit that waits for a replica, which would otherwise never be confirmed.
   *
   * @param replicaApplied what the replica has applied, and must not receive again
   */
  String queryRewindGtids(SqlSession session, GtidPosition replicaApplied) throws SQLException;

  /** Deletes the binary log, and declares the result of {@link #queryRewindGtids} as applied. */
  void resetBinaryLog(SqlSession session, String loggedGtids) throws SQLException;
}
