package org.lossmeter.simulation.database;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.SimulatedNetwork;
import org.lossmeter.simulation.kernel.Simulator;

/** Database servers and the production failover manager on simulated machines. */
public final class SimulatedCluster<N extends SimulatedServer> {
  /** {@code commandTimeout} applies to the failover manager's commands. */
  public record Options(
      TrialSettings settings,
      int nodeCount,
      int memtableBytes,
      Duration commandTimeout,
      InjectedBug bug) {}

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final Options options;
  private final List<String> nodeNames;
  private final List<N> nodes;
  private final SimulatedManager manager;
  private boolean batchesSplit;

  /** Starts no process. */
  public SimulatedCluster(
      BiFunction<SimulatedCluster<N>, String, N> nodeFactory,
      Simulator simulator,
      SimulatedNetwork network,
      Options options) {
    this.simulator = simulator;
    this.network = network;
    this.options = options;
    nodeNames =
        IntStream.rangeClosed(1, options.nodeCount()).mapToObj(Role.DATABASE::formatName).toList();
    nodes = nodeNames.stream().map(name -> nodeFactory.apply(this, name)).toList();
    manager = new SimulatedManager(this);
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public Options getOptions() {
    return options;
  }

  public List<String> getNodeNames() {
    return nodeNames;
  }

  public List<N> getNodes() {
    return nodes;
  }

  public N getNode(String name) {
    return nodes.get(nodeNames.indexOf(name));
  }

  public SimulatedManager getManager() {
    return manager;
  }

  /** Sends each batch in a message of its own, so that a catch-up has intermediate positions. */
  void splitBatches() {
    batchesSplit = true;
  }

  boolean areBatchesSplit() {
    return batchesSplit;
  }

  public List<N> listPrimaries() {
    return nodes.stream().filter(SimulatedServer::isPrimary).toList();
  }

  /** Makes the first node the primary of term 1. */
  public void startFirstTerm() throws IOException {
    if (!nodes.stream().allMatch(SimulatedServer::isRunning)) {
      throw new RefusedCommandException("a node is not running");
    }
    nodes.get(0).promote(1, nodeNames.subList(1, nodes.size()), true);
    for (N replica : nodes.subList(1, nodes.size())) {
      replica.repoint(1, nodeNames.get(0));
    }
  }

  /** Draws a duration on either side of the failure detection timeout. */
  long drawFaultNanos() {
    return simulator
        .getRandom("fault durations")
        .nextLong(4 * options.settings().failover().detectionTimeout().toNanos());
  }
}
