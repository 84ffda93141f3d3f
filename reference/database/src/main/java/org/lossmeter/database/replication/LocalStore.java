package org.lossmeter.database.replication;

import java.io.Closeable;
import java.io.IOException;
import java.util.Map;
import java.util.function.LongConsumer;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.runtime.BackgroundWorker;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.Scheduler;
import org.lossmeter.database.state.IncomingSegment;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationSettings;

/**
 * One node's term, log and state, with the policy of when the log is fsynced. Confined to the
 * node's thread.
 */
final class LocalStore implements Closeable {
  private final NodeEnvironment environment;
  private final ReplicationSettings settings;
  private final boolean restartAsPrimary;
  private final IoTask progressListener;
  private final BackgroundWorker syncWorker;
  private final WriteAheadLog log;
  private final StateStore state;
  private TermState termState;
  private LogPosition synced;
  private boolean syncScheduled;
  private boolean applyStalled;
  private boolean diskVerified;
  private boolean transferRunning;

  /** Recovers the files. {@code progressListener} runs after each fsync and each state flush. */
  LocalStore(NodeOptions options, NodeEnvironment environment, IoTask progressListener)
      throws IOException {
    Scheduler scheduler = environment.scheduler();
    this.environment = environment;
    this.settings = options.replication();
    this.progressListener = progressListener;
    this.syncWorker = scheduler.createWorker("log-sync");
    this.restartAsPrimary = options.restartAsPrimary();
    this.termState = TermState.load(environment.storage());
    if (restartAsPrimary) {
      TermState configured = TermState.load(environment.configuration());
      if (options.name().equals(configured.primary())) {
        saveTermState(configured);
      }
    }
    this.log =
        new WriteAheadLog(environment.storage(), options.partBytes(), options.logRetentionBytes());
    this.state =
        new StateStore(
            environment.storage(),
            log,
            scheduler.createWorker("state-flush"),
            options.memtableBytes(),
            options.partBytes(),
            () -> scheduler.scheduleTask(0, progressListener));
    log.recover(state.getCheckpointHistory(), this::markIncomplete);
    this.synced = log.getEnd();
  }

  WriteAheadLog getLog() {
    return log;
  }

  StateStore getState() {
    return state;
  }

  TermState getTermState() {
    return termState;
  }

  LogPosition getSynced() {
    return synced;
  }

  /** Returns the log offset that this node may confirm under {@code replication.ack_point}. */
  long getConfirmedOffset() {
    return (settings.ackPoint() == AckPoint.FSYNC ? synced : log.getEnd()).offset();
  }

  /** With {@code failover.restart_as_primary}, the role also goes to the configuration. */
  void saveTermState(TermState newState) throws IOException {
    if (!newState.equals(termState)) {
      newState.save(environment.storage());
      if (restartAsPrimary) {
        newState.save(environment.configuration());
      }
      termState = newState;
    }
  }

  boolean isDiskVerified() {
    return diskVerified;
  }

  /** Records that the log holds everything that an earlier process may have confirmed. */
  void markCaughtUp() throws IOException {
    saveTermState(termState.withCaughtUp(true));
    diskVerified = true;
  }

  /** Records that the log may lack what this node has confirmed. */
  private void markIncomplete() throws IOException {
    saveTermState(termState.withCaughtUp(false));
    diskVerified = false;
  }

  /** Suspends applying until {@link #endTransfer}, and returns where the transfer must begin. */
  LogPosition startTransfer() throws IOException {
    transferRunning = true;
    return state.prepareTransfer();
  }

  void endTransfer() {
    transferRunning = false;
  }

  /** Adds a complete segment to the state. It replaces the log if it reaches beyond its end. */
  void installSegment(IncomingSegment segment) throws IOException {
    // The checkpoint may describe only a durable log.
    syncLog();
    state.installSegment(segment);
    if (state.getApplied().offset() > log.getEnd().offset()) {
      log.restartAfter(state.getCheckpointHistory());
      synced = log.getEnd();
    }
  }

  void appendBatches(ByteReader frames) throws IOException {
    log.appendBatches(frames);
    requestSync();
  }

  /** Blocks until the whole log is durable. */
  void syncLog() throws IOException {
    syncWorker.awaitIdle();
    if (!synced.equals(log.getEnd())) {
      log.sync();
      synced = log.getEnd();
    }
  }

  void setApplyStalled(boolean stalled) {
    applyStalled = stalled;
  }

  void applyLog(long endOffset, LongConsumer lengthListener) throws IOException {
    if (!applyStalled && !transferRunning) {
      state.applyLog(endOffset, lengthListener);
    }
  }

  /** Applies everything up to the ack point, as every node but a primary does. */
  void applyConfirmedLog() throws IOException {
    applyLog(getConfirmedOffset(), listLength -> {});
  }

  /**
   * Removes the records after {@code end}, if any, and records an event of {@code eventKind}. If
   * the log that would rebuild the state up to {@code end} is purged, the log ends earlier.
   */
  void truncate(LogPosition end, String eventKind) throws IOException {
    long recordCount = log.getEnd().recordCount() - end.recordCount();
    if (recordCount == 0) {
      return;
    }
    syncWorker.awaitIdle();
    state.rollBack(end);
    if (state.getApplied().offset() < log.getStartOffset()) {
      markIncomplete();
      log.truncate(state.getApplied());
    } else {
      log.truncate(end);
    }
    synced = log.getEnd();
    environment
        .events()
        .recordEvent(
            eventKind,
            Map.of("records", Long.toString(recordCount), "term", Long.toString(termState.term())));
  }

  @Override
  public void close() throws IOException {
    syncWorker.awaitIdle();
    state.close();
    log.close();
  }

  private void requestSync() {
    if (syncScheduled || syncWorker.isBusy() || synced.equals(log.getEnd())) {
      return;
    }
    if (settings.ackPoint() == AckPoint.FSYNC) {
      startSync();
    } else {
      syncScheduled = true;
      environment.scheduler().scheduleTask(settings.fsyncInterval().toNanos(), this::startSync);
    }
  }

  private void startSync() {
    syncScheduled = false;
    LogPosition end = log.getEnd();
    syncWorker.submitTask(
        log::sync,
        () -> {
          synced = end;
          requestSync();
          progressListener.run();
        });
  }
}
