package org.lossmeter.simulation.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.lossmeter.ledger.log.LogExecutors;
import org.lossmeter.ledger.node.LedgerNode;
import org.lossmeter.ledger.node.NodeIdentity;
import org.lossmeter.ledger.protocol.Connection;
import org.lossmeter.ledger.protocol.Epoch;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.NodeState;
import org.lossmeter.simulation.kernel.RandomStream;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** A ledger machine: a disk, and the successive incarnations of the production node on it. */
final class SimulatedNode {
  private final Simulator simulator;
  private final RandomStream random;
  private final LedgerNetwork network;
  private final Membership membership;
  private final int index;
  private final int host;
  private final int replacementCount;
  private final SimulatedNode predecessor;
  private final SimulatedDisk disk;
  private final int maxDiskDelayMillis;
  private SimulatedProcess process;
  private LedgerNode node;
  private SimulatedNode replacement;
  private int startCount;
  private long diskStalledUntilNanos;

  SimulatedNode(Simulator simulator, LedgerNetwork network, Membership membership, int index) {
    this(simulator, network, membership, index, index, null);
  }

  private SimulatedNode(
      Simulator simulator,
      LedgerNetwork network,
      Membership membership,
      int index,
      int host,
      SimulatedNode predecessor) {
    this.simulator = simulator;
    this.host = host;
    this.predecessor = predecessor;
    replacementCount = predecessor == null ? 0 : predecessor.replacementCount + 1;
    random = simulator.getRandom("node " + host);
    this.network = network;
    this.membership = membership;
    this.index = index;
    disk = new SimulatedDisk(simulator, host);
    maxDiskDelayMillis = random.drawElement(List.of(2, 30, 300));
  }

  int getIndex() {
    return index;
  }

  int getHost() {
    return host;
  }

  /** Returns null for a node's first machine. */
  SimulatedNode getPredecessor() {
    return predecessor;
  }

  /** Returns null unless this machine was replaced. */
  SimulatedNode getReplacement() {
    return replacement;
  }

  /** Returns an empty machine for the same node. This one is left as it is, and may run on. */
  SimulatedNode createReplacement(int newHost) {
    replacement = new SimulatedNode(simulator, network, membership, index, newHost, this);
    return replacement;
  }

  int getIncarnation() {
    return Epoch.computeIncarnation(replacementCount, startCount);
  }

  boolean isReplaced() {
    return isAlive() && node.getState() == NodeState.REPLACED;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  boolean hasStarted() {
    return getIncarnation() > 0;
  }

  boolean isAlive() {
    return startCount > 0 && process.isAlive();
  }

  boolean isInService() {
    return isAlive() && node.getState() == NodeState.IN_SERVICE;
  }

  void start() {
    startCount++;
    process = new SimulatedProcess(simulator);
    disk.failWrites(0);
    node = network.attachParticipant(host, index, process, this::createNode);
  }

  /** Kills the process, damages the disk at random, and restarts after {@code downtimeNanos}. */
  void crash(long downtimeNanos) {
    if (!isAlive()) {
      return;
    }
    process.kill();
    try {
      disk.applyDamage(random.drawElement(List.of(SimulatedDisk.Damage.values())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    simulator.scheduleTask(downtimeNanos, this::start);
  }

  void pause(long durationNanos) {
    if (isAlive()) {
      process.pause(durationNanos);
    }
  }

  void stallDisk(long durationNanos) {
    diskStalledUntilNanos = simulator.getNowNanos() + durationNanos;
  }

  void handleRequest(Connection sender, Message request) {
    process.runTask(
        appendFlush(() -> node.handleRequest(sender, request, process.readClockNanos())));
  }

  private LedgerNode createNode(Network peers) {
    LogExecutors executors =
        new LogExecutors(
            task -> process.scheduleTask(random.drawNanos(1), appendFlush(task)),
            task -> process.scheduleTask(drawWriteDelayNanos(), task),
            task -> process.scheduleTask(random.drawNanos(maxDiskDelayMillis), task));
    try {
      return new LedgerNode(
          membership, new NodeIdentity("attempt", index, getIncarnation()), disk, executors, peers);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long drawWriteDelayNanos() {
    return Math.max(0, diskStalledUntilNanos - simulator.getNowNanos())
        + random.drawNanos(maxDiskDelayMillis);
  }

  private Runnable appendFlush(Runnable task) {
    return () -> {
      task.run();
      node.flush(process.readClockNanos());
    };
  }
}
