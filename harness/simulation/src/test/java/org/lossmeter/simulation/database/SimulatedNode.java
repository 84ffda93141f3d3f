package org.lossmeter.simulation.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.NodeEnvironment;
import org.lossmeter.database.replication.NodeOptions;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;
import org.lossmeter.storage.MemoryStorage;

/** A machine that runs the production {@link DatabaseNode} and keeps its disk over restarts. */
public final class SimulatedNode {
  private static final long MAX_DISK_LATENCY_NANOS = 4 * Simulator.MILLISECOND;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final String name;
  private final IoPath diskQueue;
  private final MemoryStorage configuration = new MemoryStorage();
  private MemoryStorage disk = new MemoryStorage();
  private FaultyStorage storage;
  private NodeScheduler scheduler;
  private DatabaseNode database;
  private int incarnation;
  private boolean powered = true;

  SimulatedNode(SimulatedCluster cluster, String name) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.name = name;
    diskQueue = new IoPath(simulator, () -> simulator.getRandom().nextLong(MAX_DISK_LATENCY_NANOS));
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

  FaultyStorage getStorage() {
    return storage;
  }

  /** Returns the running node, or null while the process is down. */
  public DatabaseNode getDatabase() {
    return database;
  }

  public boolean isPrimary() {
    return database != null && database.getPrimaryRole() != null;
  }

  public MemoryStorage copyDisk() {
    return disk.copy();
  }

  public void replaceDisk(MemoryStorage content) {
    disk = content.copy();
  }

  /** Keeps a stopped node from resuming as primary. */
  public void clearRole() {
    try {
      DatabaseNode.clearRole(configuration);
      DatabaseNode.clearRole(disk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public SimulatedProcess startProcess() {
    SimulatedCluster.Options options = cluster.getOptions();
    TrialSettings settings = options.settings();
    powered = true;
    storage = new FaultyStorage(disk, options.bug());
    scheduler =
        new NodeScheduler(
            new SimulatedProcess(simulator),
            diskQueue,
            storage::getSyncCount,
            () -> crashAndRestart(true));
    NodeOptions nodeOptions =
        new NodeOptions(
            name,
            ++incarnation,
            settings.replication(),
            settings.database().groupCommitInterval(),
            settings.failover().restartAsPrimary(),
            options.memtableBytes());
    Link.Connector connector =
        (peer, listener) -> SimulatedLink.connect(cluster, this, cluster.getNode(peer), listener);
    NodeEnvironment environment =
        new NodeEnvironment(storage, configuration, scheduler, connector, (kind, details) -> {});
    scheduler.runTask(() -> database = DatabaseNode.open(nodeOptions, environment));
    return scheduler.getProcess();
  }

  /** A power cut also drops or tears unsynced bytes, and leaves connections open. */
  public void killProcess(boolean powerCut) {
    scheduler.getProcess().kill();
    database = null;
    if (powerCut) {
      powered = false;
      disk.crash(simulator.getRandom());
    }
  }

  /** Kills a running process and schedules its restart. */
  void crashAndRestart(boolean powerCut) {
    if (scheduler.getProcess().isAlive()) {
      killProcess(powerCut);
      simulator.scheduleTask(cluster.drawFaultNanos(), this::startProcess);
    }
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
}
