package org.lossmeter.database.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.log.LogBatchBuilder;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.database.runtime.Scheduler;
import org.lossmeter.settings.ReplicationMode;

/**
 * A node's time as the primary of one term. A write joins the open batch; the batch is appended,
 * replicated and fsynced concurrently; the write is applied and acknowledged once it is committed.
 * The log from before the promotion is applied without waiting for a replica. Confined to the
 * node's thread.
 */
public final class PrimaryRole {
  /** A batch of this size is appended without waiting for the group commit interval. */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private final LocalStore store;
  private final Scheduler scheduler;
  private final long groupCommitNanos;
  private final long backlogEndOffset;
  private final CommitTracker commitTracker;
  private final LogBatchBuilder openBatch;
  private final PendingWrites pendingWrites = new PendingWrites();
  private final List<ReplicaSession> sessions = new ArrayList<>();
  private long applyEndOffset;
  private long appliedRecordCount;
  private long nextGroupCommitNanos;
  private boolean groupCommitScheduled;
  private boolean fallbackCheckScheduled;
  private boolean stopped;

  PrimaryRole(NodeOptions options, NodeEnvironment environment, LocalStore store) {
    TermState termState = store.getTermState();
    this.store = store;
    this.scheduler = environment.scheduler();
    this.groupCommitNanos = options.groupCommitInterval().toNanos();
    this.commitTracker =
        new CommitTracker(options.replication(), termState.replicaSet(), environment.events());
    this.openBatch =
        new LogBatchBuilder(
            LogPosition.computeEpoch(termState.term(), options.incarnation()),
            store.getLog().getEnd().recordCount());
    this.nextGroupCommitNanos = scheduler.getNanoTime();
    this.backlogEndOffset = store.getLog().getEnd().offset();
    this.applyEndOffset = backlogEndOffset;
  }

  /** Returns whether too many writes await their ack for another to be submitted. */
  public boolean isOverloaded() {
    return pendingWrites.isFull();
  }

  /**
   * Returns whether only the open batch is uncommitted, so that no message can cause an ack before
   * the next group commit.
   */
  public boolean isIdleUntilGroupCommit() {
    return groupCommitScheduled
        && store.getState().getApplied().offset() == store.getLog().getEnd().offset();
  }

  /** Atomically appends the slices after {@code keyIndex} to the list named at {@code keyIndex}. */
  public void submitWrite(WriteSession session, ByteSlices slices, int keyIndex)
      throws IOException {
    for (int index = keyIndex + 1; index < slices.getCount(); index++) {
      openBatch.addRecord(
          slices.getArray(),
          slices.getOffset(keyIndex),
          slices.getLength(keyIndex),
          slices.getOffset(index),
          slices.getLength(index));
    }
    pendingWrites.addWrite(
        session, openBatch.getTotalRecordCount(), PendingWrites.LENGTH_FROM_STATE);
    if (openBatch.getByteCount() >= MAX_BATCH_BYTES) {
      appendOpenBatch();
    }
    scheduleGroupCommit();
  }

  /** Acknowledges a write in order without storing it, for {@code database.calibration_loss}. */
  public void submitDiscardedWrite(WriteSession session, long listLength) {
    pendingWrites.addWrite(session, openBatch.getTotalRecordCount(), listLength);
    scheduleGroupCommit();
  }

  /** Starts serving a replica on {@code link} and returns the listener for the link's events. */
  public Link.Listener acceptReplica(Link link) {
    sessions.removeIf(session -> !session.getLink().isOpen());
    ReplicaSession session = new ReplicaSession(this, store, link);
    sessions.add(session);
    return session;
  }

  public boolean isAwaitingReplica() {
    return commitTracker.isAwaitingReplica(store.getConfirmedOffset());
  }

  ReplicationMode getEffectiveMode() {
    return commitTracker.getEffectiveMode();
  }

  boolean isLogApplied() {
    return openBatch.getByteCount() == 0
        && store.getConfirmedOffset() == store.getLog().getEnd().offset()
        && store.getState().getApplied().offset() >= applyEndOffset;
  }

  boolean isBacklogApplied() {
    return store.getState().getApplied().offset() >= backlogEndOffset;
  }

  void setReplicaSet(List<String> replicaSet) {
    commitTracker.setReplicaSet(replicaSet);
  }

  List<String> getConnectedReplicas() {
    List<String> replicas = new ArrayList<>();
    for (ReplicaSession session : sessions) {
      String replica = session.getReplica();
      if (replica != null && session.getLink().isOpen()) {
        replicas.add(replica);
      }
    }
    return replicas;
  }

  void closeSessionsOf(String replica) {
    for (ReplicaSession session : sessions) {
      if (replica.equals(session.getReplica())) {
        session.getLink().close();
      }
    }
  }

  void recordAck(String replica, long offset) throws IOException {
    commitTracker.recordAck(replica, offset);
    commitTracker.resumeIfCaughtUp(store.getLog().getEnd().offset(), scheduler.getNanoTime());
    advanceCommit();
  }

  /** Applies and acknowledges whatever has become committed. */
  void advanceCommit() throws IOException {
    if (stopped) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    long commitOffset = commitTracker.advanceCommitOffset(store.getConfirmedOffset(), nowNanos);
    // A later primary may replace the backlog until a batch of this epoch is committed.
    if (commitOffset > backlogEndOffset) {
      store.getLog().markCommitted(commitOffset);
    }
    appliedRecordCount = store.getState().getApplied().recordCount();
    pendingWrites.acknowledgeWrites(appliedRecordCount, 0);
    applyEndOffset = Math.max(applyEndOffset, commitOffset);
    store.applyLog(
        applyEndOffset,
        listLength -> pendingWrites.acknowledgeWrites(++appliedRecordCount, listLength));
    scheduleFallbackCheck(commitTracker.computeFallbackDelayNanos(nowNanos));
  }

  void stop() {
    stopped = true;
    sessions.forEach(session -> session.getLink().close());
    pendingWrites.abortWrites();
  }

  private void scheduleGroupCommit() {
    if (!groupCommitScheduled) {
      groupCommitScheduled = true;
      scheduler.scheduleTask(
          Math.max(0, nextGroupCommitNanos - scheduler.getNanoTime()), this::runGroupCommit);
    }
  }

  private void runGroupCommit() throws IOException {
    boolean writersPolled = scheduler.pollWriters();
    groupCommitScheduled = false;
    nextGroupCommitNanos = scheduler.getNanoTime() + groupCommitNanos;
    if (stopped) {
      scheduler.releaseWriters();
      return;
    }
    if (openBatch.getByteCount() > 0) {
      appendOpenBatch();
    }
    if (writersPolled) {
      scheduleGroupCommit();
    }
    advanceCommit();
  }

  private void appendOpenBatch() throws IOException {
    store.appendBatches(openBatch.finishBatch());
    commitTracker.recordAppend(store.getLog().getEnd().offset(), scheduler.getNanoTime());
    for (ReplicaSession session : sessions) {
      session.sendBatches();
    }
  }

  private void scheduleFallbackCheck(long delayNanos) {
    if (delayNanos >= 0 && !fallbackCheckScheduled) {
      fallbackCheckScheduled = true;
      scheduler.scheduleTask(
          delayNanos,
          () -> {
            fallbackCheckScheduled = false;
            advanceCommit();
          });
    }
  }
}
