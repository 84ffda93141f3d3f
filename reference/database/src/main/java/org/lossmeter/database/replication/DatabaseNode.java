package org.lossmeter.database.replication;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.EventKinds;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.storage.Storage;

/**
 * The state machine of one database node: primary, replica, or neither (fenced). Role changes are
 * durable before their method returns. A method throws {@link RefusedCommandException} if it
 * changed nothing, and {@link IOException} if storage failed, after which the node must not be
 * used. Confined to one thread.
 */
public final class DatabaseNode implements Closeable {
  private final NodeOptions options;
  private final NodeEnvironment environment;
  private final LocalStore store;

  /** The latest term in which this process reported its position to an election. */
  private long fencedTerm;

  private @Nullable PrimaryRole primary;
  private @Nullable ReplicaRole replica;

  private DatabaseNode(NodeOptions options, NodeEnvironment environment) throws IOException {
    this.options = options;
    this.environment = environment;
    this.store = new LocalStore(options, environment, this::advanceRole);
  }

  /**
   * Recovers a node from its storage. By default it has no role until the failover manager assigns
   * one: with an old disk, a replica could otherwise confirm the writes of a deposed primary.
   */
  public static DatabaseNode open(NodeOptions options, NodeEnvironment environment)
      throws IOException {
    DatabaseNode node = new DatabaseNode(options, environment);
    node.advanceRole();
    TermState termState = node.store.getTermState();
    if (options.name().equals(termState.primary()) && options.restartAsPrimary()) {
      environment
          .events()
          .recordEvent(
              EventKinds.RESUMED_AS_PRIMARY, Map.of("term", Long.toString(termState.term())));
      node.startPrimary();
    }
    return node;
  }

  /**
   * Removes the saved role from {@code storage} of a stopped node, which then cannot resume as
   * primary.
   */
  public static void clearRole(Storage storage) throws IOException {
    TermState saved = TermState.load(storage);
    new TermState(saved.term(), null, List.of(), saved.caughtUp()).save(storage);
  }

  /** Returns the role that accepts writes, or null if this node is not primary. */
  public @Nullable PrimaryRole getPrimaryRole() {
    return primary;
  }

  public StateStore getState() {
    return store.getState();
  }

  public WriteAheadLog getLog() {
    return store.getLog();
  }

  public NodeReport createReport() {
    TermState termState = store.getTermState();
    List<String> connectedPeers = List.of();
    if (primary != null) {
      connectedPeers = primary.getConnectedReplicas();
    } else if (replica != null) {
      connectedPeers = replica.getConnectedPeers();
    }
    return new NodeReport(
        options.name(),
        options.incarnation(),
        primary != null,
        termState.term(),
        termState.caughtUp(),
        !store.isDiskVerified(),
        primary == null
            ? store.getState().getApplied().equals(store.getLog().getEnd())
            : primary.isLogApplied(),
        primary != null && primary.isBacklogApplied(),
        replica == null ? null : termState.primary(),
        replica == null ? termState.replicaSet() : replica.getReplicaSet(),
        connectedPeers,
        primary == null ? options.replication().mode() : primary.getEffectiveMode(),
        store.getLog().getEnd(),
        store.getSynced(),
        store.getState().getApplied(),
        store
            .getLog()
            .getHistory()
            .findEndWithout(LogPosition.computeEpoch(termState.term(), options.incarnation())));
  }

  /**
   * Adopts {@code term}, which must have no primary yet, and stops accepting writes and batches.
   */
  public void fence(long term) throws IOException {
    requireTermWithoutPrimary(term);
    stopRole();
    // The position reported next decides the promotion, so every disk with this term must hold it.
    store.syncLog();
    store.saveTermState(new TermState(term, null, List.of(), store.getTermState().caughtUp()));
    fencedTerm = term;
  }

  /**
   * Makes this node the primary of {@code term}. Repeating the call has no effect.
   *
   * @param replicaSet the other nodes whose acks count; see {@link #addReplica}
   * @param applyBacklog false discards the records that were received but not applied
   */
  public void promote(long term, List<String> replicaSet, boolean applyBacklog) throws IOException {
    if (replicaSet.isEmpty() || replicaSet.contains(options.name())) {
      throw new RefusedCommandException(
          "ERR replica set " + replicaSet + " must be non-empty and exclude " + options.name());
    }
    TermState promoted =
        new TermState(term, options.name(), replicaSet.stream().distinct().sorted().toList(), true);
    if (primary != null && promoted.equals(store.getTermState())) {
      return;
    }
    requireTermWithoutPrimary(term);
    if (term > 1) {
      requireCaughtUp(term);
      requireCurrentDisk(term);
    }
    LogPosition applied = store.getState().getApplied();
    changeTermState(promoted);
    if (!applyBacklog) {
      store.truncate(applied, EventKinds.BACKLOG_DISCARDED);
    }
    startPrimary();
  }

  /**
   * Makes this node a replica of {@code upstream} in {@code term}. Repeating the call has no
   * effect.
   */
  public void repoint(long term, String upstream) throws IOException {
    if (upstream.equals(options.name())) {
      throw new RefusedCommandException("ERR " + upstream + " cannot replicate from itself");
    }
    TermState current = store.getTermState();
    if (term != current.term() || !upstream.equals(current.primary())) {
      requireTermWithoutPrimary(term);
      changeTermState(new TermState(term, upstream, List.of(), current.caughtUp()));
    }
    if (replica == null) {
      startReplica(upstream);
    }
  }

  /**
   * Adds {@code member} to the replica set of this primary of {@code term}. Repeating the call has
   * no effect.
   */
  public void addReplica(long term, String member) throws IOException {
    TermState current = store.getTermState();
    if (primary == null
        || term != current.term()
        || !primary.getConnectedReplicas().contains(member)) {
      throw new RefusedCommandException(
          "STALE " + member + " does not replicate from " + options.name() + " in term " + term);
    }
    List<String> replicaSet =
        Stream.concat(current.replicaSet().stream(), Stream.of(member))
            .distinct()
            .sorted()
            .toList();
    store.saveTermState(new TermState(term, options.name(), replicaSet, true));
    primary.setReplicaSet(replicaSet);
  }

  /** Suspends or resumes applying the log. A role change keeps the stall. */
  public void setApplyStalled(boolean stalled) throws IOException {
    store.setApplyStalled(stalled);
    advanceRole();
  }

  @Override
  public void close() throws IOException {
    stopRole();
    store.close();
  }

  private void requireTermWithoutPrimary(long term) {
    TermState current = store.getTermState();
    if (term < 1 || term > LogPosition.MAX_TERM) {
      throw new RefusedCommandException(
          "ERR term " + term + " must be from 1 to " + LogPosition.MAX_TERM);
    }
    if (term < current.term()) {
      throw new RefusedCommandException(
          "STALE term " + term + " is below the current term " + current.term());
    }
    if (term == current.term() && current.primary() != null) {
      throw new RefusedCommandException(
          "STALE term " + term + " already has primary " + current.primary());
    }
  }

  /** An incomplete log can win an election, unless it is empty or was damaged after its report. */
  private void requireCaughtUp(long term) {
    if (!store.getTermState().caughtUp()
        && (term != fencedTerm || store.getLog().getEnd().equals(LogPosition.START))) {
      throw new RefusedCommandException(
          "LOADING "
              + options.name()
              + " started from an empty or corrupt disk and has not caught up");
    }
  }

  /** A disk without the fence of {@code term} is older than the position that won the election. */
  private void requireCurrentDisk(long term) {
    if (!store.isDiskVerified() && store.getTermState().term() != term) {
      throw new RefusedCommandException(
          "LOADING " + options.name() + " restarted and is not fenced in term " + term);
    }
  }

  /** Stops the role first, so that clients are released even if the disk blocks the save. */
  private void changeTermState(TermState termState) throws IOException {
    stopRole();
    store.saveTermState(termState);
  }

  private void stopRole() {
    PrimaryRole stoppedPrimary = primary;
    primary = null;
    if (stoppedPrimary != null) {
      stoppedPrimary.stop();
    }
    if (replica != null) {
      replica.stop();
      replica = null;
    }
  }

  private void startPrimary() throws IOException {
    store.markCaughtUp();
    primary = new PrimaryRole(options, environment, store);
    advanceRole();
  }

  private void startReplica(String upstream) throws IOException {
    replica = new ReplicaRole(options.name(), upstream, environment, store);
    replica.maintainLink();
  }

  private void advanceRole() throws IOException {
    if (primary != null) {
      primary.advanceCommit();
      return;
    }
    if (replica != null) {
      replica.sendAck();
    }
    store.applyConfirmedLog();
  }
}
