package org.lossmeter.simulation.database;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * A machine that runs one database server and keeps its disk over restarts. Rows are write IDs.
 * Commands and reads require a running server.
 */
public abstract class SimulatedServer {
  private static final long MAX_DISK_LATENCY_NANOS = 4 * Simulator.MILLISECOND;

  private final String name;
  private final IoPath diskQueue;
  private NodeScheduler scheduler;
  private Runnable snapshotRestore;
  private boolean powered = true;

  SimulatedServer(Simulator simulator, String name) {
    this.name = name;
    diskQueue =
        new IoPath(
            simulator,
            () -> simulator.getRandom("disk of " + name).nextLong(MAX_DISK_LATENCY_NANOS));
  }

  public String getName() {
    return name;
  }

  /** Returns the threads of the latest incarnation. */
  public NodeScheduler getScheduler() {
    return scheduler;
  }

  public IoPath getDiskQueue() {
    return diskQueue;
  }

  public boolean isPrimary() {
    return getRoleIdentity() != null;
  }

  public SimulatedProcess startProcess() {
    powered = true;
    scheduler = createScheduler();
    scheduler.runTask(this::openDatabase);
    return scheduler.getProcess();
  }

  /** A power cut also damages unsynced data, and leaves connections open. */
  public void killProcess(boolean powerCut) {
    scheduler.getProcess().kill();
    powered &= !powerCut;
    handleKill(powerCut);
  }

  /**
   * Handles a packet for the incarnation {@code receiver}. If that is dead, a machine with power
   * runs {@code resetHandler}.
   */
  public void receivePacket(NodeScheduler receiver, IoTask task, Runnable resetHandler) {
    if (receiver.getProcess().isAlive()) {
      receiver.runTask(task);
    } else if (powered) {
      resetHandler.run();
    }
  }

  public void takeSnapshot() {
    snapshotRestore = copyDisk();
  }

  public boolean hasSnapshot() {
    return snapshotRestore != null;
  }

  public void restoreSnapshot() {
    snapshotRestore.run();
  }

  public abstract boolean isRunning();

  /** Returns an object that is new each time the server becomes writable; null while it is not. */
  public abstract Object getRoleIdentity();

  public abstract NodeStatus getStatus();

  /** Returns whether the server has its configured part in the replication from {@code primary}. */
  public abstract boolean isReplicating(String primary);

  public abstract boolean isLogApplied();

  /** Returns whether a commit lacks only a replica's confirmation. */
  public abstract boolean isAwaitingReplica();

  /** Returns whether what the server received as a replica is in its state. */
  public abstract boolean isBacklogApplied();

  public abstract void fence(long term) throws IOException;

  public abstract void promote(long term, List<String> replicas, boolean applyBacklog)
      throws IOException;

  public abstract void repoint(long term, String primary) throws IOException;

  public abstract void addReplica(long term, String replica) throws IOException;

  public abstract void setApplyStalled(boolean stalled) throws IOException;

  public abstract void submitWrite(int writeId, WriteSession session) throws IOException;

  public abstract Set<Integer> readStateIds();

  public abstract List<Integer> readLogIds();

  /** Returns the rows that a server which has just become writable will give to queries. */
  public Set<Integer> readInheritedIds() {
    return new HashSet<>(readLogIds());
  }

  public abstract void wipeDisk();

  /** Keeps a stopped server from resuming as primary. */
  public abstract void clearRole();

  /** Returns the action that puts a copy of the current disk back. */
  abstract Runnable copyDisk();

  abstract NodeScheduler createScheduler();

  abstract void openDatabase() throws IOException;

  abstract void handleKill(boolean powerCut);
}
