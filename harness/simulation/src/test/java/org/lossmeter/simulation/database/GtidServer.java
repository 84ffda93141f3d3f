package org.lossmeter.simulation.database;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * A model of a database whose history is a set of transactions. No server truncates its log: a
 * repointed one keeps what its primary lacks and fetches the rest, so a lost write can come back.
 * Rows can also be missing although the server's position claims them.
 */
public final class GtidServer extends SimulatedServer {
  private static final long FETCH_INTERVAL_NANOS = 100 * Simulator.MILLISECOND;
  private static final Position NO_POSITION = new Position(0, 0);

  /** The rows that a power cut destroys while their transactions stay executed. */
  public enum CrashDamage {
    NONE,
    STATE,
    STATE_AND_LOG
  }

  private static final int MAX_DESTROYED_ROWS = 8;

  private record Transaction(Position position, int writeId) {}

  private record PendingCommit(
      Transaction transaction, WriteSession session, Set<String> holders) {}

  private final SimulatedCluster<GtidServer> cluster;
  private final CrashDamage crashDamage;
  private final List<Transaction> executed = new ArrayList<>();
  private final List<Transaction> relayLog = new ArrayList<>();

  /** The union of {@link #executed} and {@link #relayLog}. Two primaries can share a term. */
  private final TreeSet<Transaction> received =
      new TreeSet<>(
          Comparator.comparing(Transaction::position).thenComparing(Transaction::writeId));

  private final Set<Integer> destroyedIds = new HashSet<>();
  private final Set<Integer> hiddenIds = new HashSet<>();
  private final Queue<PendingCommit> pendingCommits = new ArrayDeque<>();
  private final Map<String, ReplicaStream> streams = new TreeMap<>();
  private List<String> replicaSet = List.of();
  private Position applied = NO_POSITION;
  private Position synced = NO_POSITION;
  private long term;
  private String upstream;
  private ReplicaStream source;
  private Object roleIdentity;
  private int incarnation;
  private boolean applyStalled;
  private boolean hiddenAsPrimary;
  private boolean diskIncomplete;

  public GtidServer(SimulatedCluster<GtidServer> cluster, String name, CrashDamage crashDamage) {
    super(cluster.getSimulator(), name);
    this.cluster = cluster;
    this.crashDamage = crashDamage;
  }

  /** Removes up to {@code rowCount} of the oldest rows, and returns the action that undoes it. */
  public Runnable hideOldRows(int rowCount) {
    List<Integer> writeIds = executed.stream().limit(rowCount).map(Transaction::writeId).toList();
    hiddenIds.addAll(writeIds);
    hiddenAsPrimary = isPrimary();
    return () -> writeIds.forEach(hiddenIds::remove);
  }

  /** Copies back the rows that power cuts destroyed, and returns their number. */
  public int repairRows() {
    int rowCount = destroyedIds.size();
    destroyedIds.clear();
    return rowCount;
  }

  @Override
  public boolean isRunning() {
    return getScheduler().getProcess().isAlive();
  }

  @Override
  public Object getRoleIdentity() {
    return roleIdentity;
  }

  @Override
  public NodeStatus getStatus() {
    return new NodeStatus(
        getName(),
        getName() + "." + incarnation,
        isPrimary(),
        term,
        upstream,
        isPrimary() ? replicaSet : List.of(),
        getNewestPosition(),
        synced,
        applied,
        false,
        diskIncomplete,
        /* linearLog= */ null);
  }

  @Override
  public boolean isReplicating(String primary) {
    return getName().equals(primary) ? isPrimary() : primary.equals(upstream) && hasOpenSource();
  }

  @Override
  public boolean isAwaitingReplica() {
    return !pendingCommits.isEmpty() && pendingCommits.element().holders().contains(getName());
  }

  @Override
  public boolean isLogApplied() {
    return relayLog.isEmpty() && pendingCommits.isEmpty();
  }

  @Override
  public boolean isBacklogApplied() {
    return relayLog.isEmpty();
  }

  @Override
  public void fence(long newTerm) {
    if (newTerm == term && (isPrimary() || upstream != null)) {
      throw new RefusedCommandException("term " + term + " already has a primary");
    }
    adoptTerm(newTerm);
  }

  @Override
  public void promote(long newTerm, List<String> replicas, boolean applyBacklog) {
    if (isPrimary() && newTerm == term) {
      return;
    }
    fence(newTerm);
    if (!applyBacklog) {
      relayLog.forEach(received::remove);
      relayLog.clear();
    }
    setApplyStalled(false);
    synced = getNewestPosition();
    replicaSet = replicas;
    diskIncomplete = false;
    roleIdentity = new Object();
  }

  @Override
  public void repoint(long newTerm, String primary) {
    if (newTerm != term || !primary.equals(upstream)) {
      fence(newTerm);
      upstream = primary;
      hiddenAsPrimary = false;
      connectToUpstream();
    }
  }

  @Override
  public void addReplica(long currentTerm, String replica) {
    replicaSet = Stream.concat(replicaSet.stream(), Stream.of(replica)).distinct().toList();
  }

  @Override
  public void setApplyStalled(boolean stalled) {
    applyStalled = stalled;
    applyRelayLog();
  }

  @Override
  public void submitWrite(int writeId, WriteSession session) {
    long offset = applied.term() == term ? applied.offset() + 1 : 1;
    Transaction transaction = new Transaction(new Position(term, offset), writeId);
    received.add(transaction);
    executeTransaction(transaction);
    pendingCommits.add(new PendingCommit(transaction, session, new HashSet<>()));
    runAfterSync(() -> confirmTransactions(getName(), List.of(transaction)));
    streams.values().forEach(ReplicaStream::sendTransactions);
  }

  @Override
  public Set<Integer> readStateIds() {
    Set<Integer> writeIds = new HashSet<>(readLogIds());
    writeIds.removeAll(destroyedIds);
    pendingCommits.forEach(commit -> writeIds.remove(commit.transaction().writeId()));
    return writeIds;
  }

  @Override
  public List<Integer> readLogIds() {
    return executed.stream()
        .map(Transaction::writeId)
        .filter(id -> !hiddenIds.contains(id))
        .filter(id -> crashDamage == CrashDamage.STATE || !destroyedIds.contains(id))
        .toList();
  }

  /** A primary that only moves to a later term inherits nothing new, so it lacks nothing new. */
  @Override
  public Set<Integer> readInheritedIds() {
    Set<Integer> writeIds = readStateIds();
    if (hiddenAsPrimary) {
      writeIds.addAll(hiddenIds);
    }
    return writeIds;
  }

  @Override
  Runnable copyDisk() {
    List<Transaction> transactions = List.copyOf(executed);
    long snapshotTerm = term;
    return () -> replaceDisk(transactions, snapshotTerm);
  }

  @Override
  public void wipeDisk() {
    replaceDisk(List.of(), 0);
  }

  /** A restarted server is always read-only. */
  @Override
  public void clearRole() {}

  @Override
  NodeScheduler createScheduler() {
    return new NodeScheduler(
        new SimulatedProcess(cluster.getSimulator()), getDiskQueue(), () -> 0, () -> {});
  }

  @Override
  void openDatabase() {
    incarnation++;
    hiddenAsPrimary = false;
    synced = getNewestPosition();
    setApplyStalled(false);
    getScheduler()
        .getProcess()
        .scheduleRepeatedly(() -> FETCH_INTERVAL_NANOS, this::connectToUpstream);
  }

  @Override
  void handleKill(boolean powerCut) {
    pendingCommits.clear();
    closeConnections();
    if (powerCut && crashDamage != CrashDamage.NONE) {
      int rowCount = cluster.getSimulator().getRandom(getName()).nextInt(MAX_DESTROYED_ROWS);
      executed
          .subList(Math.max(0, executed.size() - rowCount), executed.size())
          .forEach(transaction -> destroyedIds.add(transaction.writeId()));
    }
  }

  /** The commits that were waiting for a replica become visible, without an ack. */
  private void adoptTerm(long newTerm) {
    if (newTerm < term) {
      throw new RefusedCommandException("term " + newTerm + " is older than term " + term);
    }
    term = newTerm;
    upstream = null;
    pendingCommits.forEach(commit -> commit.session().abortWrites());
    pendingCommits.clear();
    closeConnections();
  }

  private void closeConnections() {
    roleIdentity = null;
    source = null;
    streams.clear();
  }

  private void replaceDisk(List<Transaction> transactions, long diskTerm) {
    Stream.of(executed, relayLog, received, destroyedIds).forEach(Collection::clear);
    applied = NO_POSITION;
    term = diskTerm;
    upstream = null;
    diskIncomplete = diskTerm == 0;
    storeTransactions(transactions);
  }

  private boolean hasOpenSource() {
    return source != null && source.isOpen();
  }

  private void connectToUpstream() {
    if (upstream == null || hasOpenSource()) {
      return;
    }
    GtidServer primary = cluster.getNode(upstream);
    if (primary.isPrimary() && primary.term == term) {
      source = primary.new ReplicaStream(this);
      primary.streams.put(getName(), source);
      primary.getScheduler().runTask(source::sendTransactions);
    }
  }

  private void storeTransactions(List<Transaction> transactions) {
    for (Transaction transaction : transactions) {
      if (received.add(transaction)) {
        relayLog.add(transaction);
      }
    }
    applyRelayLog();
  }

  private void applyRelayLog() {
    if (!applyStalled) {
      relayLog.forEach(this::executeTransaction);
      relayLog.clear();
    }
  }

  private void executeTransaction(Transaction transaction) {
    executed.add(transaction);
    applied = Collections.max(List.of(applied, transaction.position()));
  }

  private void runAfterSync(IoTask task) {
    NodeScheduler scheduler = getScheduler();
    Position position = getNewestPosition();
    getDiskQueue()
        .startOperation(
            () ->
                scheduler.runTask(
                    () -> {
                      synced =
                          Collections.min(
                              List.of(
                                  getNewestPosition(), Collections.max(List.of(synced, position))));
                      task.run();
                    }));
  }

  private Position getNewestPosition() {
    return received.isEmpty() ? NO_POSITION : received.last().position();
  }

  private void confirmTransactions(String holder, List<Transaction> transactions) {
    pendingCommits.stream()
        .filter(commit -> transactions.contains(commit.transaction()))
        .forEach(commit -> commit.holders().add(holder));
    while (!pendingCommits.isEmpty() && isCommitted(pendingCommits.element().holders())) {
      pendingCommits.remove().session().acknowledgeWrite(executed.size());
    }
  }

  private boolean isCommitted(Set<String> holders) {
    return holders.contains(getName())
        && switch (cluster.getOptions().settings().replication().mode()) {
          case ASYNC -> true;
          case SEMI_SYNC -> replicaSet.stream().anyMatch(holders::contains);
          case SYNC -> !replicaSet.isEmpty() && holders.containsAll(replicaSet);
        };
  }

  /** Sends this server's whole log to one replica, which skips the transactions that it has. */
  private final class ReplicaStream {
    private final GtidServer replica;
    private final IoPath outbound;
    private final IoPath inbound;
    private final Executor batches;
    private int sentCount;

    ReplicaStream(GtidServer replica) {
      this.replica = replica;
      outbound = cluster.getNetwork().getPath(getName(), replica.getName());
      inbound = cluster.getNetwork().getPath(replica.getName(), getName());
      batches = outbound.openChannel();
    }

    boolean isOpen() {
      return streams.get(replica.getName()) == this && replica.source == this;
    }

    void sendTransactions() {
      if (outbound.isFailing() || inbound.isFailing()) {
        streams.replace(replica.getName(), this, new ReplicaStream(replica));
      }
      if (isOpen()) {
        List<Transaction> batch = List.copyOf(executed.subList(sentCount, executed.size()));
        sentCount = executed.size();
        batches.execute(() -> replica.getScheduler().runTask(() -> receiveBatch(batch)));
      }
    }

    private void receiveBatch(List<Transaction> batch) {
      if (isOpen()) {
        replica.storeTransactions(batch);
        replica.diskIncomplete = false;
        NodeScheduler primary = getScheduler();
        IoTask confirmation = () -> confirmTransactions(replica.getName(), batch);
        replica.runAfterSync(() -> inbound.startOperation(() -> primary.runTask(confirmation)));
      }
    }
  }
}
