package org.lossmeter.adapters.sql;

import io.netty.channel.EventLoop;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.common.Endpoint;
import org.lossmeter.recording.Outcome;
import org.lossmeter.settings.TrialSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One load connection. The event loop queues rows, and the connection's thread sends everything
 * that is queued as one auto-commit INSERT, whose outcome applies to each of its rows. Any error
 * ends the connection, so no statement is sent twice.
 */
final class SqlWriteConnection implements WriteConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlWriteConnection.class);
  private static final int MAX_QUEUED_CHARACTERS = 128 << 10;

  private record Insert(String sql, int rowCount) {}

  private final SqlDialect dialect;
  private final SqlDialect.ConnectionSource connectionSource;
  private final DriverConnection loadConnection;
  private final DriverConnection cancelConnection;
  private final Executor cancelExecutor;
  private final EventLoop loop;
  private final WriteListener listener;

  /** Guarded by {@code this}. */
  private final InsertBatch queuedRows;

  /** Whether no further statement may start. Guarded by {@code this}. */
  private boolean ending;

  private volatile SqlDialect.@Nullable Canceller canceller;
  private volatile @Nullable String answeringNode;

  SqlWriteConnection(
      SqlDialect dialect,
      ProbeTable table,
      SqlDialect.ConnectionSource connectionSource,
      Supplier<DriverSocket> socketFactory,
      Executor cancelExecutor,
      EventLoop loop,
      WriteListener listener) {
    this.dialect = dialect;
    this.connectionSource = connectionSource;
    this.loadConnection = new DriverConnection(socketFactory);
    this.cancelConnection = new DriverConnection(socketFactory);
    this.cancelExecutor = cancelExecutor;
    this.loop = loop;
    this.listener = listener;
    this.queuedRows = new InsertBatch(table, dialect);
  }

  @Override
  public synchronized boolean isWritable() {
    return !ending && queuedRows.getTextLength() < MAX_QUEUED_CHARACTERS;
  }

  @Override
  public synchronized void send(byte[] key, int keyLength, byte[] value, int valueLength) {
    queuedRows.addRow(key, keyLength, value, valueLength);
  }

  @Override
  public synchronized void flush() {
    notifyAll();
  }

  @Override
  public Optional<String> findAnsweringNode() {
    return Optional.ofNullable(answeringNode);
  }

  @Override
  public boolean isStalled() {
    DriverSocket socket = loadConnection.findSocket();
    return socket != null && socket.isStalled();
  }

  /** No statement follows the running one, so a late cancel has nothing else to hit. */
  @Override
  public boolean cancel() {
    SqlDialect.Canceller sessionCanceller = canceller;
    if (sessionCanceller == null || !stopSending()) {
      return false;
    }
    cancelExecutor.execute(() -> sendCancel(sessionCanceller));
    return true;
  }

  @Override
  public void close() {
    stopSending();
    loadConnection.close();
    cancelConnection.close();
  }

  /** Returns false if sending had already stopped. */
  private synchronized boolean stopSending() {
    boolean wasSending = !ending;
    ending = true;
    notifyAll();
    return wasSending;
  }

  private void sendCancel(SqlDialect.Canceller sessionCanceller) {
    ProvidedSocketFactory.setThreadProvider(cancelConnection);
    try {
      sessionCanceller.cancelStatement();
    } catch (SQLException | RuntimeException e) {
      LOGGER.debug("The cancel request failed", e);
    } finally {
      cancelConnection.close();
    }
  }

  /**
   * Connects, completes {@code connected} on the event loop, and sends rows until closed. It needs
   * a thread of its own.
   *
   * @param routedNodes the servers behind {@code node} by their addresses; empty unless it is a
   *     router
   */
  void runSession(
      String node,
      Map<Endpoint, String> routedNodes,
      TrialSettings settings,
      CompletableFuture<WriteConnection> connected) {
    ProvidedSocketFactory.setThreadProvider(loadConnection);
    try (Connection connection = connectionSource.openConnection();
        Statement statement = connection.createStatement()) {
      DriverSocket socket = loadConnection.findSocket();
      if (socket == null || !socket.isDialed()) {
        throw new PermanentSetupException(
            "the driver for " + node + " did not use ProvidedSocketFactory");
      }
      SqlSession session = new SqlSession(connection);
      if (!dialect.isPrimary(session)) {
        throw new SQLException(node + " is not a primary");
      }
      if (!routedNodes.isEmpty()) {
        Endpoint address = dialect.queryServerAddress(session);
        answeringNode = routedNodes.get(address);
        if (answeringNode == null) {
          throw new PermanentSetupException(
              node + " leads to " + address + "; expected one of " + routedNodes.keySet());
        }
      }
      dialect.prepareLoadSession(session, settings);
      canceller = dialect.createCanceller(session, connectionSource);
      // The worker enforces load.timeout.
      connection.setNetworkTimeout(Runnable::run, 0);
      statement.setEscapeProcessing(false);
      loop.execute(() -> connected.complete(this));
      for (Insert insert = awaitInsert(); insert != null; insert = awaitInsert()) {
        executeInsert(statement, insert, socket);
      }
    } catch (SQLException | PermanentSetupException | InterruptedException | RuntimeException e) {
      LOGGER.debug("The load connection to {} ended", node, e);
      executeUnlessShutDown(() -> connected.completeExceptionally(e));
    } finally {
      close();
      executeUnlessShutDown(
          () -> {
            if (!connected.isCompletedExceptionally()) {
              listener.onClosed();
            }
          });
    }
  }

  /** Returns null once sending has stopped. */
  private synchronized @Nullable Insert awaitInsert() throws InterruptedException {
    while (!ending && queuedRows.getRowCount() == 0) {
      wait();
    }
    int rowCount = queuedRows.getRowCount();
    return ending ? null : new Insert(queuedRows.takeStatement(), rowCount);
  }

  private void executeInsert(Statement statement, Insert insert, DriverSocket socket) {
    // Stays if the reply may have been a success that the driver or this class could not confirm.
    Outcome outcome = Outcome.UNCOVERED;
    boolean succeeded = false;
    try {
      int insertedRowCount = statement.executeUpdate(insert.sql());
      succeeded = true;
      if (insertedRowCount == insert.rowCount()
          && !dialect.isInTransaction(statement.getConnection())) {
        outcome = Outcome.ACKNOWLEDGED;
      }
    } catch (SQLException e) {
      LOGGER.debug("An insert failed", e);
      if (dialect.isRejection(e)) {
        outcome = Outcome.REJECTED;
      } else if (!succeeded && (dialect.isServerError(e) || socket.closeAndCheckInput())) {
        outcome = Outcome.UNANSWERED;
      }
    } finally {
      if (outcome != Outcome.ACKNOWLEDGED) {
        close();
      }
      // The close reports the remaining writes as unanswered.
      if (outcome != Outcome.UNANSWERED) {
        reportOutcome(outcome, insert.rowCount());
      }
    }
  }

  private void reportOutcome(Outcome outcome, int rowCount) {
    loop.execute(
        () -> {
          for (int index = 0; index < rowCount; index++) {
            listener.onReply(outcome);
          }
        });
  }

  private void executeUnlessShutDown(Runnable callback) {
    try {
      loop.execute(callback);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("The event loop has shut down", e);
    }
  }
}
