package org.lossmeter.adapters.sql;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.ConnectionFailures;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.settings.AttemptPlan;

/**
 * Inserts zero rows into the probe table, on a thread of its own. The transaction is rolled back,
 * because a statement-based log records a committed statement even without rows.
 */
final class SqlAdmissionProbe implements AdmissionProbe {
  private static final String START = "START TRANSACTION";
  private static final String ROLLBACK = "ROLLBACK AND NO CHAIN";

  /** The SQLSTATEs of a failed connection, a server's shutdown and a killed session. */
  private static final String DISCONNECTION_STATES = "08...|57P..|70100";

  private static final String DENIAL_STATES = "42000|42501";

  private final SqlDialect dialect;
  private final SqlDialect.ConnectionSource connectionSource;
  private final SqlWriteConnection.NodeLocator locator;
  private final DriverConnection sockets;
  private final EventLoop loop;
  private final ProbeTable table;

  /** Whether a pooler may send each transaction to another node. */
  private final boolean pooled;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("sql-probe", true));

  /** Confined to {@code thread}, like {@code node}. */
  private @Nullable Connection connection;

  private @Nullable String node;

  SqlAdmissionProbe(
      AttemptPlan plan,
      SqlDialect dialect,
      SqlDialect.ConnectionSource connectionSource,
      Supplier<DriverSocket> socketFactory,
      SqlWriteConnection.NodeLocator locator,
      EventLoop loop) {
    this.dialect = dialect;
    this.connectionSource = connectionSource;
    this.locator = locator;
    this.sockets = new DriverConnection(socketFactory);
    this.loop = loop;
    this.table = ProbeTable.forAttempt(plan.attemptId());
    this.pooled = NodeResolver.isNeeded(plan.settings());
  }

  @Override
  public CompletableFuture<Result> sendProbe() {
    return CompletableFuture.supplyAsync(this::runProbe, thread)
        .thenComposeAsync(result -> result, loop);
  }

  @Override
  public void close() {
    sockets.close();
    thread.execute(() -> CloseHelper.quietClose(connection));
    thread.shutdown();
  }

  private CompletableFuture<Result> runProbe() {
    ProbeReply reply;
    boolean replicaWait = false;
    try {
      replicaWait = insertNoRow(openConnection());
      reply = ProbeReply.ADMITTED;
    } catch (SQLException e) {
      if (!dialect.isConnectionLimit(e) && hasState(e, DENIAL_STATES)) {
        return CompletableFuture.failedFuture(
            new PermanentSetupException(
                "the load's user needs INSERT and SELECT on %s: %s"
                    .formatted(table.name(), e.getMessage()),
                e));
      }
      reply = classifyError(e);
    } catch (IOException e) {
      reply = ProbeReply.ERROR;
    }
    return CompletableFuture.completedFuture(new Result(reply, node, replicaWait));
  }

  private Connection openConnection() throws SQLException {
    if (connection == null) {
      // The socket stays in its handshake, so conditions.timeout_share withholds no reply.
      ProvidedSocketFactory.setThreadProvider(sockets);
      connection = connectionSource.openConnection();
      connection.setNetworkTimeout(Runnable::run, 0);
    }
    return connection;
  }

  /** Returns whether a commit waited for a replica just before. */
  private boolean insertNoRow(Connection opened) throws SQLException, IOException {
    try (Statement statement = opened.createStatement()) {
      if (pooled || node == null) {
        statement.execute(START);
        node = locator.locateNode(new SqlSession(opened));
      } else {
        statement.addBatch(START);
      }
      boolean replicaWait = dialect.hasReplicaWait(new SqlSession(opened));
      // The drivers send a batch in one round trip.
      statement.addBatch(table.formatPrivilegeCheck());
      statement.addBatch(ROLLBACK);
      statement.executeBatch();
      return replicaWait;
    }
  }

  private ProbeReply classifyError(SQLException error) {
    if (dialect.isRejection(error)) {
      return ProbeReply.REFUSED;
    }
    return !dialect.isConnectionLimit(error) && hasState(error, DISCONNECTION_STATES)
        ? ConnectionFailures.classifyFailure(error)
        : ProbeReply.ERROR;
  }

  private static boolean hasState(SQLException error, String pattern) {
    return String.valueOf(error.getSQLState()).matches(pattern);
  }
}
