package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.WireFormat;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.TrialSettings;
import org.mariadb.jdbc.util.constants.ServerStatus;

/**
 * The write path of MySQL and MariaDB. An OK packet is an ack, whether or not it was replicated.
 */
record MysqlDialect(
    Flavor flavor,
    AttemptPlan plan,
    Map<String, CancelQueue> cancelQueuesByServer,
    AtomicBoolean poolerSeen)
    implements SqlDialect {
  /** Raised by {@code read_only}, at the latest before the commit is logged. */
  private static final int ER_DUP_ENTRY = 1062;

  private static final int ER_TOO_BIG_SELECT = 1104;

  /** A load session keeps max_join_size, and MariaDB's status tables have no index. */
  static final String BIG_SELECT_PREFIX = "/*M! SET STATEMENT sql_big_selects = 1 FOR */ ";

  private static final String SERVER_IDENTITY = "CONCAT_WS(' ', @@server_id, @@hostname, @@port)";

  MysqlDialect(Flavor flavor, AttemptPlan plan) {
    this(flavor, plan, new ConcurrentHashMap<>(), new AtomicBoolean());
  }

  @Override
  public String getBinaryLiteralPrefix() {
    return "x'";
  }

  @Override
  public String getTableOptions() {
    return NodeSchema.TABLE_OPTIONS;
  }

  /** The binary log omits both options, so a replica applies a statement with its global values. */
  @Override
  public void prepareUserSetup(SqlSession session) throws SQLException {
    session.executeStatement(
        "SET SESSION default_storage_engine = DEFAULT, sql_safe_updates = (@@GLOBAL.sql_safe_updates AND @@SESSION.binlog_format <> 'ROW')");
  }

  @Override
  public boolean isPrimary(SqlSession session) throws SQLException {
    return NodeControl.isWritable(session);
  }

  @Override
  public Endpoint queryServerAddress(SqlSession session) throws SQLException {
    return Endpoint.parse(session.queryText("SELECT CONCAT(@@bind_address, ':', @@port)"));
  }

  @Override
  public boolean prepareLoadSession(SqlSession session, TrialSettings settings)
      throws SQLException, IOException {
    enableVariable(session, "autocommit");
    if (!isEnabled(session, "sql_log_bin")) {
      // Enabling it would replicate the load's writes, although an application's reach no replica.
      throw new PermanentSetupException(
          "sql_log_bin is OFF in a new session, so no replica receives its writes; check init_connect");
    }
    if (isInTransaction(session.connection())) {
      throw new PermanentSetupException("a new session is in a transaction; check init_connect");
    }
    ProbeTable table = ProbeTable.forAttempt(plan.attemptId());
    boolean sequentialReconnect = ConnectionReserve.admitSession(session, table, settings.load());
    LoadSessions.registerSession(session, table);
    if (NodeResolver.isNeeded(settings) && !hasServerHandshake(session)) {
      poolerSeen.set(true);
    }
    return sequentialReconnect;
  }

  /**
   * A pooler puts its own connection ID in the handshake, and may answer a plain query for that ID
   * itself.
   */
  static boolean hasServerHandshake(SqlSession session) throws SQLException {
    long handshakeId = session.connection().unwrap(org.mariadb.jdbc.Connection.class).getThreadId();
    return session.queryText("SELECT CONCAT('id ', CONNECTION_ID())").equals("id " + handshakeId);
  }

  @Override
  public boolean hasTransparentRoute() {
    return !poolerSeen.get();
  }

  @Override
  public boolean hasReplicaWait(SqlSession session) throws SQLException {
    try {
      return SemiSyncStatus.queryStatus(session).hasWaitingCommit();
    } catch (SQLException e) {
      if (e.getErrorCode() != ER_TOO_BIG_SELECT) {
        throw e;
      }
      session.executeStatement("SET SESSION sql_big_selects = 1");
      return SemiSyncStatus.queryStatus(session).hasWaitingCommit();
    }
  }

  /** Reads the variable first, because setting it may need a privilege. */
  private void enableVariable(SqlSession session, String name)
      throws SQLException, PermanentSetupException {
    if (isEnabled(session, name)) {
      return;
    }
    try {
      session.executeStatement("SET SESSION " + name + " = 1");
    } catch (SQLException e) {
      if (isServerError(e)) {
        throw new PermanentSetupException(
            name + " is OFF in a new session and cannot be set: " + e.getMessage(), e);
      }
      throw e;
    }
    if (!isEnabled(session, name)) {
      throw new PermanentSetupException(name + " is still OFF after it was set to 1");
    }
  }

  private static boolean isEnabled(SqlSession session, String name) throws SQLException {
    return Set.of("1", "ON").contains(session.queryText("SELECT @@SESSION." + name));
  }

  /** A restarted server reuses connection IDs, so a unique named lock identifies the session. */
  @Override
  public Canceller createCanceller(SqlSession session, ConnectionSource sameNode)
      throws SQLException {
    String lockName = "lossmeter." + UUID.randomUUID();
    SqlRow row =
        session.queryRow(
            "SELECT GET_LOCK(?, 0) AS locked, " + SERVER_IDENTITY + " AS server", lockName);
    if (!row.getText("locked").equals("1")) {
      throw new SQLException("cannot take the lock " + lockName);
    }
    CancelQueue queue =
        cancelQueuesByServer.computeIfAbsent(row.getText("server"), unused -> new CancelQueue());
    return () -> queue.cancelStatement(session.connection(), lockName, sameNode);
  }

  @Override
  public boolean isServerError(SQLException error) {
    return error.getErrorCode() > 0;
  }

  @Override
  public boolean isInTransaction(Connection connection) throws SQLException {
    int status =
        connection.unwrap(org.mariadb.jdbc.Connection.class).getContext().getServerStatus();
    return (status & ServerStatus.IN_TRANSACTION) != 0;
  }

  @Override
  public boolean isRejection(SQLException error) {
    return error.getErrorCode() == MysqlErrors.OPTION_PREVENTS_STATEMENT;
  }

  @Override
  public boolean isConnectionLimit(SQLException error) {
    return MysqlErrors.isConnectionLimit(error.getErrorCode());
  }

  @Override
  public boolean isDuplicateKey(SQLException error) {
    return error.getErrorCode() == ER_DUP_ENTRY;
  }

  @Override
  public String queryProcessIdentity(SqlSession session) throws SQLException {
    return plan.settings().database().cluster() == null
        ? NodeControl.queryControl(session).processIdentity()
        : queryStartTime(session, flavor);
  }

  @Override
  public String queryOriginTerm(SqlSession session, TrialSettings settings) throws SQLException {
    return plan.settings().failover().hasBuiltinManager()
        ? Long.toString(NodeControl.queryControl(session).role().term())
        : queryReplicaStarts(session);
  }

  /**
   * Returns the equivalent of a term under another failover tool: how often the process was told to
   * start replication. The GTIDs of other servers do not qualify, because they change while a
   * primary applies its backlog or follows a passive peer.
   */
  static String queryReplicaStarts(SqlSession session) throws SQLException {
    long startCount = 0;
    // MySQL refuses the statement under a low max_join_size, and has no hint that lifts it.
    String bigSelects = session.queryText("SELECT @@sql_big_selects");
    session.executeStatement("SET sql_big_selects = 1");
    for (SqlRow counter :
        session.queryRows(
            "SHOW GLOBAL STATUS WHERE Variable_name IN"
                + " ('Com_replica_start', 'Com_slave_start', 'Com_start_slave', 'Com_start_all_slaves')")) {
      startCount += counter.getLong("Value");
    }
    session.executeStatement("SET sql_big_selects = ?", bigSelects.equals("1"));
    return "replica-starts-" + startCount;
  }

  static String queryStartTime(SqlSession session, Flavor flavor) throws SQLException {
    // The server derives both operands from the statement's start time, so the result is stable.
    return session.queryText(
        BIG_SELECT_PREFIX
            + "SELECT UNIX_TIMESTAMP() - variable_value FROM "
            + flavor.getStatusTable()
            + " WHERE variable_name = 'Uptime'");
  }

  @Override
  public String queryServerIdentity(SqlSession session) throws SQLException {
    return session.queryText("SELECT " + SERVER_IDENTITY);
  }

  @Override
  public WireFormat getWireFormat() {
    return new MysqlWireFormat();
  }
}
