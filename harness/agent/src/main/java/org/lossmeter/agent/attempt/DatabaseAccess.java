package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DamageCheck;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.LocalTool;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.agent.process.RestoredProcess;
import org.lossmeter.common.Polling;
import org.lossmeter.control.FinalRows;
import org.lossmeter.recording.ApplicationRows;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.Role;

/** Reads and restores the database nodes of one attempt through its adapter. Thread-safe. */
public record DatabaseAccess(
    DatabaseAdapter adapter,
    AdapterContext context,
    Map<String, ManagedProcess> processes,
    LongAdder deliveryCount,
    Set<RestoreObservation> restoreObservations,
    AtomicLong cursorCount) {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration BACKLOG_TIMEOUT = Duration.ofMinutes(2);

  /** A cursor must fit into an RPC message. */
  private static final int MAX_CURSOR_LENGTH = 4 << 20;

  public FinalRows scanNode(String node) throws IOException {
    try (RowReader reader = adapter.createRowReader(context)) {
      RowReader counting = new CountingRowReader(reader, deliveryCount::increment);
      return addApplicationRows(
          node,
          context.plan().settings().load().accounts() > 0
              ? FinalRows.scanWithBalances(counting, context.plan().attemptId(), node)
              : FinalRows.scanNode(counting, context.plan().attemptId(), node));
    }
  }

  /** The application's rows have no cursor, so each read returns all of them. */
  private FinalRows addApplicationRows(String node, FinalRows probes) throws IOException {
    LoadSettings load = context.plan().settings().load();
    if (load.application() == null) {
      return probes;
    }
    ApplicationRows rows =
        new ApplicationRows(new ClientSlots(load.clients(), load.applicationClients()));
    ApplicationSupport.of(context.plan().settings())
        .readApplicationRows(
            context,
            node,
            (clientId, sequence) -> {
              deliveryCount.increment();
              rows.addRow(clientId, sequence);
            });
    return probes.withState(rows.finishWith(probes.state()));
  }

  /**
   * Fails once {@link #takeCursor} is called. That begins the read of a settled primary, for which
   * the controller abandons all others, and they would compete with it for the server.
   */
  public FinalRows scanNewRows(String primary, String cursor, String nextCursor)
      throws IOException {
    long initialCursorCount = cursorCount.get();
    Runnable deliveryListener =
        () -> {
          if (cursorCount.get() != initialCursorCount) {
            throw new CancellationException("a later read has replaced that of " + primary);
          }
          deliveryCount.increment();
        };
    try (RowReader reader = adapter.createRowReader(context)) {
      reader.awaitBacklog(primary, BACKLOG_TIMEOUT);
      FinalRows rows =
          FinalRows.scanNewRows(
              new CountingRowReader(reader, deliveryListener),
              context.plan().attemptId(),
              primary,
              cursor,
              nextCursor);
      // An adapter that caught the cancellation would return too few rows.
      deliveryListener.run();
      return addApplicationRows(primary, rows);
    } catch (CancellationException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  public String takeCursor(String primary, String previousCursor) throws IOException {
    cursorCount.incrementAndGet();
    try (RowReader reader = adapter.createRowReader(context)) {
      String cursor = reader.takeCursor(primary, previousCursor);
      return cursor.length() <= MAX_CURSOR_LENGTH ? cursor : RowReader.NO_CURSOR;
    }
  }

  /** See {@link LocalTool#setUpProcess}. */
  public void setUpFailoverTool(String name) throws IOException {
    ManagedProcess process = processes.get(name);
    if (process == null
        || !process.getRole().isUnderTest()
        || !(Adapters.findFailoverTool(context.plan().settings()) instanceof LocalTool tool)) {
      throw new IOException(name + " runs no failover.tool on this agent");
    }
    Polling.awaitCondition(
        "the start of " + name,
        START_TIMEOUT,
        IOException::new,
        () -> process.findRunning().isPresent());
    tool.setUpProcess(process.getConfiguration(), process.getNodeLauncher());
  }

  /**
   * Reports the damage of an attached node that replies. A node that is being reloaded lacks rows
   * in any order, so no read counts that ends after {@code hookStarted} has become true.
   */
  public void checkReplica(
      int round,
      String node,
      String primary,
      String cursor,
      ExpectedRows expected,
      BooleanSupplier hookStarted) {
    if (hookStarted.getAsBoolean()) {
      return;
    }
    try (ClusterObserver observer = adapter.createClusterObserver(context)) {
      // A status has a much shorter timeout than a read.
      observer.getStatus(node);
    } catch (IOException unreachable) {
      return;
    }
    Consumer<RestoreObservation> listener =
        observation -> {
          if (!hookStarted.getAsBoolean()) {
            restoreObservations.add(observation);
          }
        };
    new DamageCheck(context, round, node, primary, cursor, expected, listener).checkAllRows();
  }

  public void restoreNode(
      int round, String node, String primary, String cursor, ExpectedRows expected)
      throws IOException {
    ManagedProcess process = processes.get(node);
    if (process == null || process.getRole() != Role.DATABASE) {
      throw new IOException(node + " is not a database node of this agent");
    }
    // A replaced controller's request may still be running.
    process.runRestore(
        () -> {
          checkRoles(node, primary);
          long signalCount = process.countExternalSignals();
          process
              .getNodeLauncher()
              .restoreNode(
                  new RestoreRequest(
                      context,
                      process.getConfiguration(),
                      new RestoredProcess(process),
                      primary,
                      cursor,
                      expected,
                      round,
                      observation -> addObservation(process, signalCount, observation)));
        });
  }

  /**
   * A node may have intact files if it does not start on a full disk, only once, or after more
   * external signals than {@code signalCount}. The last two fail the restore before it replaces the
   * files, so that the controller's retry checks them.
   */
  private void addObservation(
      ManagedProcess process, long signalCount, RestoreObservation observation) {
    if (observation.kind() == RestoreObservation.Kind.UNREADABLE) {
      if (process.countExternalSignals() > signalCount) {
        throw new IllegalStateException(
            "another process signalled " + process.getName() + " during its restore");
      }
      if (process.wasDiskFull()) {
        return;
      }
      if (!process.recordUnreadable()) {
        throw new IllegalStateException(
            process.getName() + " did not start: " + observation.detail());
      }
    }
    restoreObservations.add(observation);
  }

  private void checkRoles(String node, String primary) throws IOException {
    try (ClusterObserver observer = adapter.createClusterObserver(context)) {
      if (!observer.getStatus(primary).primary() || isWritable(observer, node)) {
        throw new IOException(
            "cannot restore " + node + ": " + primary + " is not the only primary");
      }
    }
  }

  private static boolean isWritable(ClusterObserver observer, String node) {
    try {
      return observer.getStatus(node).primary();
    } catch (IOException unreachable) {
      return false;
    }
  }
}
