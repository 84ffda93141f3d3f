package org.lossmeter.simulation.database;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.SimulatedNetwork;
import org.lossmeter.simulation.kernel.Simulator;

/** The production database nodes and failover manager on simulated machines. */
public final class SimulatedCluster {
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
  private final List<SimulatedNode> nodes;
  private final SimulatedManager manager;

  /** Starts no process. */
  public SimulatedCluster(Simulator simulator, SimulatedNetwork network, Options options) {
    this.simulator = simulator;
    this.network = network;
    this.options = options;
    nodeNames =
        IntStream.rangeClosed(1, options.nodeCount()).mapToObj(Role.DATABASE::formatName).toList();
    nodes = nodeNames.stream().map(name -> new SimulatedNode(this, name)).toList();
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

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  public SimulatedNode getNode(String name) {
    return nodes.get(nodeNames.indexOf(name));
  }

  public SimulatedManager getManager() {
    return manager;
  }

  public List<SimulatedNode> listPrimaries() {
    return nodes.stream().filter(SimulatedNode::isPrimary).toList();
  }

  /** Makes the first node the primary of term 1. Every node must be running. */
  public void startFirstTerm() throws IOException {
    nodes.get(0).getDatabase().promote(1, nodeNames.subList(1, nodes.size()), true);
    for (SimulatedNode replica : nodes.subList(1, nodes.size())) {
      replica.getDatabase().repoint(1, nodeNames.get(0));
    }
  }

  /** Draws a duration on either side of the failure detection timeout. */
  long drawFaultNanos() {
    return simulator
        .getRandom()
        .nextLong(4 * options.settings().failover().detectionTimeout().toNanos());
  }
}
