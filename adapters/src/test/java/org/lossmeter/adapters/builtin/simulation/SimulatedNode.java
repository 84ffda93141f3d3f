package org.lossmeter.adapters.builtin.simulation;

import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.NodeEnvironment;
import org.lossmeter.database.replication.NodeOptions;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.storage.simulation.MemoryStorage;

/** A machine that runs the production {@link DatabaseNode} and keeps its disk over restarts. */
final class SimulatedNode {
  /** Small enough that most truncations cross a segment boundary. */
  private static final int MEMTABLE_BYTES = 100;

  private final Simulation simulation;
  private final String name;
  private MemoryStorage disk = new MemoryStorage();
  private FaultyStorage storage;
  private SimulatedProcess process;
  private DatabaseNode database;
  private int incarnation;

  SimulatedNode(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
  }

  String getName() {
    return name;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  FaultyStorage getStorage() {
    return storage;
  }

  /** Returns the running node, or null while the process is down. */
  DatabaseNode getDatabase() {
    return database;
  }

  boolean isPrimary() {
    return database != null && database.getPrimaryRole() != null;
  }

  MemoryStorage copyDisk() {
    return disk.copy();
  }

  void replaceDisk(MemoryStorage newDisk) {
    disk = newDisk;
  }

  void startProcess() {
    TrialSettings settings = simulation.getSettings();
    process =
        new SimulatedProcess(
            simulation.getQueue(), simulation.getRandom(), () -> crashProcess(true));
    storage = new FaultyStorage(disk, simulation.getBug());
    NodeOptions options =
        new NodeOptions(
            name,
            ++incarnation,
            settings.replication(),
            settings.database().groupCommitInterval(),
            false,
            MEMTABLE_BYTES);
    Link.Connector connector =
        (peer, listener) ->
            SimulatedLink.connect(simulation, this, simulation.getNode(peer), listener);
    process.runTask(
        () ->
            database =
                DatabaseNode.open(
                    options,
                    new NodeEnvironment(
                        storage, new MemoryStorage(), process, connector, (kind, details) -> {})));
  }

  /**
   * Kills a running process and schedules its restart. A power cut drops or tears unsynced bytes.
   */
  void crashProcess(boolean powerCut) {
    if (!process.isAlive()) {
      return;
    }
    process.kill();
    database = null;
    if (powerCut) {
      disk.crash(simulation.getRandom());
    }
    simulation.getQueue().scheduleEvent(simulation.drawFaultNanos(), this::startProcess);
  }
}
