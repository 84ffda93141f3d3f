package org.lossmeter.adapters.sql;

import io.netty.channel.EventLoop;
import java.io.EOFException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.settings.TrialSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One load connection. The event loop queues writes, and the connection's thread commits them in
 * order, up to {@code load.writes_per_commit} at a time. Any outcome but an ack ends the
 * connection, so it sends no statement twice. Where it can, the thread delegates to {@link
 * DirectCommits}.
 */
final class SqlWriteConnection implements WriteConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlWriteConnection.class);

  /** Returns the name of the node that serves a session. */
  interface NodeLocator {
    String locateNode(SqlSession session) throws SQLException, IOException;
  }

  private final SqlDialect dialect;
  private final SqlWorkload workload;
  private final SqlDialect.ConnectionSource connectionSource;
  private final DriverConnection loadConnection;
  private final DriverConnection cancelConnection;
  private final Executor cancelExecutor;
  private final EventLoop loop;
  private final WriteListener listener;

  /** Guarded by {@code this}. */
  private final WriteQueue queue = new WriteQueue(QueueBudget.PROCESS);

  /** Whether no further statement may start. Guarded by {@code this}. */
  private boolean ending;

  /** Null while the connection's thread sends the commits. Guarded by {@code this}. */
  private @Nullable DirectCommits directCommits;

  /** The result of the running {@link #queryOriginTerm}. Guarded by {@code this}. */
  private @Nullable CompletableFuture<String> termQuery;

  /** Whether the latest ack was a duplicate key. Confined to the connection's thread. */
  private boolean duplicateKey;

  private volatile SqlDialect.@Nullable Canceller canceller;
  private volatile AckOrigin firstOrigin = new AckOrigin("", "", "");
  private volatile boolean sequentialReconnect;

  SqlWriteConnection(
      SqlDialect dialect,
      SqlWorkload workload,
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
    this.workload = workload;
  }

  @Override
  public synchronized boolean isWritable() {
    return !ending && !queue.isFull();
  }

  @Override
  public synchronized void send(byte[] key, int keyLength, byte[] value, int valueLength) {
    if (!ending) {
      queue.addWrite(key, keyLength, value, valueLength);
    }
  }

  @Override
  public synchronized void flush() {
    if (directCommits == null) {
      notifyAll();
    } else {
      directCommits.flushWrites();
    }
  }

  @Override
  public String getProcessIdentity() {
    return firstOrigin.processIdentity();
  }

  @Override
  public String getOriginTerm() {
    return firstOrigin.term();
  }

  @Override
  public synchronized CompletableFuture<String> queryOriginTerm() {
    if (ending) {
      return CompletableFuture.failedFuture(new EOFException("the connection is closed"));
    }
    termQuery = new CompletableFuture<>();
    notifyAll();
    return termQuery;
  }

  @Override
  public Optional<String> findAnsweringNode() {
    return Optional.of(firstOrigin.node());
  }

  @Override
  public boolean requiresSequentialReconnect() {
    return sequentialReconnect;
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
    queue.discardWrites();
    notifyAll();
    if (directCommits != null) {
      directCommits.stopCommits();
    }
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
   */
  void runSession(
      String node,
      NodeLocator locator,
      NodeTracker.IdentityResolver resolver,
      AckGapCounter ackGaps,
      LimitRefusalTracker refusals,
      TrialSettings settings,
      CompletableFuture<WriteConnection> connected) {
    ProvidedSocketFactory.setThreadProvider(loadConnection);
    try (Connection connection = openConnection(refusals);
        Statement statement = connection.createStatement()) {
      DriverSocket socket = loadConnection.findSocket();
      if (socket == null || !socket.isDialed()) {
        throw new PermanentSetupException(
            "the driver for " + node + " did not use ProvidedSocketFactory");
      }
      SqlSession session = new SqlSession(connection);
      boolean primary = dialect.isPrimary(session);
      refusals.recordRole(primary);
      if (!primary) {
        throw new SQLException(node + " is not a primary");
      }
      String firstNode = locator.locateNode(session);

      sequentialReconnect = dialect.prepareLoadSession(session, settings);
      firstOrigin = NodeTracker.queryOrigin(firstNode, session, dialect, settings);
      NodeTracker tracker =
          new NodeTracker(
              session,
              dialect,
              NodeResolver.isNeeded(settings) ? resolver : null,
              ackGaps,
              settings,
              firstOrigin);
      canceller = dialect.createCanceller(session, connectionSource);
      // The worker enforces load.timeout.
      connection.setNetworkTimeout(Runnable::run, 0);
      statement.setEscapeProcessing(false);
      socket.endHandshake();
      loop.execute(() -> connected.complete(this));

      answerTermQueries(session, settings);
      WireFormat format =
          workload.usesTransactions() || NodeResolver.isNeeded(settings)
              ? null
              : dialect.getWireFormat();
      List<WriteQueue.Write> writes = awaitWrites();
      while (!writes.isEmpty()) {
        tracker.confirmNode();
        commitWrites(statement, writes, socket, tracker);
        writes = format == null ? List.of() : commitDirectly(socket, format, writes);
        if (writes.isEmpty()) {
          writes = awaitWrites();
        }
      }
    } catch (SQLException | IOException | InterruptedException | RuntimeException e) {
      LOGGER.debug("The load connection to {} ended", node, e);
      Exception failure =
          ClientTls.isUntrusted(e) ? new PermanentSetupException(e.toString(), e) : e;
      executeUnlessShutDown(() -> connected.completeExceptionally(failure));
    } finally {
      close();
      executeUnlessShutDown(
          () -> {
            takeTermQuery()
                .ifPresent(
                    query -> query.completeExceptionally(new EOFException("the session ended")));
            if (!connected.isCompletedExceptionally()) {
              listener.onClosed();
            }
          });
    }
  }

  /** Returns at the first write, or once sending has stopped. */
  private void answerTermQueries(SqlSession session, TrialSettings settings)
      throws SQLException, IOException, InterruptedException {
    while (awaitTermQuery()) {
      AckOrigin origin = NodeTracker.queryOrigin(firstOrigin.node(), session, dialect, settings);
      if (!origin.processIdentity().equals(firstOrigin.processIdentity())) {
        throw new IOException("the session moved to " + origin + "; expected " + firstOrigin);
      }
      takeTermQuery().ifPresent(query -> loop.execute(() -> query.complete(origin.term())));
    }
  }

  private synchronized boolean awaitTermQuery() throws InterruptedException {
    while (!ending && queue.isEmpty() && termQuery == null) {
      wait();
    }
    return !ending && termQuery != null;
  }

  private synchronized Optional<CompletableFuture<String>> takeTermQuery() {
    Optional<CompletableFuture<String>> query = Optional.ofNullable(termQuery);
    termQuery = null;
    return query;
  }

  private Connection openConnection(LimitRefusalTracker refusals) throws SQLException, IOException {
    try {
      return connectionSource.openConnection();
    } catch (SQLException e) {
      refusals.recordConnectFailure(e);
      throw e;
    }
  }

  /**
   * Sends commits without the driver, if its request for {@code previousWrites} shows that no layer
   * such as TLS changes the bytes. Returns the writes whose reply the driver must read, if any.
   */
  private List<WriteQueue.Write> commitDirectly(
      DriverSocket socket, WireFormat format, List<WriteQueue.Write> previousWrites) {
    if (!socket.wasLastRequest(format.encodeStatement(workload.formatInsert(previousWrites)))) {
      return List.of();
    }
    DirectCommits commits =
        new DirectCommits(
            socket,
            format,
            workload,
            this::pollWrites,
            rowCount -> reportOutcome(Outcome.ACKNOWLEDGED, rowCount, listener::onCommit));
    synchronized (this) {
      if (ending) {
        return List.of();
      }
      directCommits = commits;
    }
    List<WriteQueue.Write> sentWrites = commits.runCommits();
    synchronized (this) {
      directCommits = null;
    }
    if (!sentWrites.isEmpty()) {
      socket.skipRequest(format.encodeStatement(workload.formatInsert(sentWrites)));
    }
    return sentWrites;
  }

  /** Returns no write once sending has stopped. */
  private synchronized List<WriteQueue.Write> awaitWrites() throws InterruptedException {
    while (!ending && queue.isEmpty()) {
      wait();
    }
    return pollWrites();
  }

  private synchronized List<WriteQueue.Write> pollWrites() {
    return ending ? List.of() : queue.takeWrites(workload.getWritesPerCommit());
  }

  private synchronized boolean isEnding() {
    return ending;
  }

  private void commitWrites(
      Statement statement, List<WriteQueue.Write> writes, DriverSocket socket, NodeTracker tracker)
      throws SQLException {
    duplicateKey = false;
    // Stays if the driver throws an unchecked exception, which may hide a success.
    Outcome outcome = Outcome.UNCOVERED;
    try {
      long startNanos = System.nanoTime();
      outcome = executeSteps(statement, workload.listSteps(writes), socket, tracker);
      if (outcome == Outcome.ACKNOWLEDGED) {
        tracker
            .findNewOrigin(System.nanoTime() - startNanos, duplicateKey)
            .ifPresent(this::reportOriginChange);
      }
    } finally {
      if (outcome != Outcome.ACKNOWLEDGED) {
        close();
      }
      // The close reports the remaining writes as unanswered.
      if (outcome != Outcome.UNANSWERED) {
        reportOutcome(
            outcome, writes.size(), duplicateKey ? listener::onDuplicateKey : listener::onCommit);
      }
    }
    // A duplicate key leaves its transaction open.
    if (!isEnding() && dialect.isInTransaction(statement.getConnection())) {
      statement.execute("ROLLBACK AND NO CHAIN");
    }
  }

  private Outcome executeSteps(
      Statement statement, List<SqlWorkload.Step> steps, DriverSocket socket, NodeTracker tracker)
      throws SQLException {
    for (int index = 0; ; index++) {
      SqlWorkload.Step step = steps.get(index);
      boolean rowCountMatches = true;
      try {
        if (step.expectedRowCount() == SqlWorkload.ANY_ROW_COUNT) {
          statement.execute(step.sql());
        } else if (step.insertsProbes()) {
          rowCountMatches = tracker.executeInsert(statement, step.sql()) == step.expectedRowCount();
        } else {
          rowCountMatches = statement.executeUpdate(step.sql()) == step.expectedRowCount();
        }
      } catch (SQLException e) {
        return classifyError(e, step, socket);
      }
      boolean inTransaction = dialect.isInTransaction(statement.getConnection());
      if (index == steps.size() - 1) {
        return rowCountMatches && !inTransaction ? Outcome.ACKNOWLEDGED : Outcome.UNCOVERED;
      }
      if (!inTransaction) {
        // A procedure has ended the transaction, possibly with a commit.
        return Outcome.UNCOVERED;
      }
      if (!rowCountMatches || isEnding()) {
        return Outcome.UNANSWERED;
      }
    }
  }

  private Outcome classifyError(SQLException error, SqlWorkload.Step step, DriverSocket socket) {
    LOGGER.debug("A statement failed with SQLSTATE {}", error.getSQLState());
    if (step.insertsProbes() && workload.hasIdempotencyKey() && dialect.isDuplicateKey(error)) {
      duplicateKey = true;
      return Outcome.ACKNOWLEDGED;
    }
    if (dialect.isRejection(error)) {
      return Outcome.REJECTED;
    }
    // After a TLS error, the TLS layer discards its remaining input.
    boolean tlsFailed = ExceptionUtils.indexOfType(error, SSLException.class) >= 0;
    return dialect.isServerError(error) || (!tlsFailed && socket.closeAndCheckInput())
        ? Outcome.UNANSWERED
        : Outcome.UNCOVERED;
  }

  /** A new connection repeats the checks of the session on that node. */
  private void reportOriginChange(AckOrigin origin) {
    stopSending();
    loop.execute(() -> listener.onOriginChange(origin));
  }

  private void reportOutcome(Outcome outcome, int rowCount, Runnable ackNotice) {
    loop.execute(
        () -> {
          if (outcome == Outcome.ACKNOWLEDGED) {
            ackNotice.run();
          }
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
