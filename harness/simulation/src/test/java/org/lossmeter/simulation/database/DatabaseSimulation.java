package org.lossmeter.simulation.database;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.RandomStream;
import org.lossmeter.simulation.kernel.SimulatedNetwork;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * One seeded run of 2 to 7 database nodes and a failover manager: writes under random faults, then
 * a period without faults in which the cluster must acknowledge writes again and converge.
 */
final class DatabaseSimulation {
  /** Small enough that most truncations cross a segment boundary. */
  private static final int MEMTABLE_BYTES = 100;

  private static final Duration COMMAND_TIMEOUT = Duration.ofMillis(80);
  private static final double MESSAGE_ERROR_PROBABILITY = 0.005;
  private static final double LONG_DELAY_PROBABILITY = 0.01;
  private static final long MILLISECOND = Simulator.MILLISECOND;
  private static final long FAULT_PHASE_NANOS = 3_000 * MILLISECOND;
  private static final long DEADLINE_NANOS = 20_000 * MILLISECOND;
  private static final int FAULT_COUNT = 12;
  private static final int CORRUPTION_COUNT = 3;
  private static final int ACKS_AFTER_HEALING = 50;

  record Summary(
      long eventCount,
      int ackCount,
      int promotionCount,
      int rollbackCount,
      int transferredSegmentCount) {}

  private final Simulator simulator;
  private final Random random;
  private final SimulatedNetwork network;
  private final SimulatedCluster<SimulatedNode> cluster;
  private final List<SimulatedNode> nodes;
  private final Invariants invariants;
  private DiskRollbacks rollbacks;
  private TwoDiskRollbacks twoDiskRollbacks;
  private SimulatedNode corruptedNode;
  private boolean loadRunning = true;
  private boolean healed;

  DatabaseSimulation(TrialSettings settings, int nodeCount, long seed, InjectedBug bug) {
    simulator = new Simulator(seed);
    random = simulator.getRandom();
    network = new SimulatedNetwork(simulator, this::drawLatencyNanos);
    network.setErrorProbability(MESSAGE_ERROR_PROBABILITY);
    cluster =
        new SimulatedCluster<>(
            SimulatedNode::new,
            simulator,
            network,
            new SimulatedCluster.Options(
                settings, nodeCount, MEMTABLE_BYTES, COMMAND_TIMEOUT, bug));
    nodes = cluster.getNodes();
    invariants = new Invariants(bug);
  }

  /** Adds a fault: the node at {@code nodeIndex} restarts from old copies of its disk. */
  DatabaseSimulation enableDiskRollbacks(int nodeIndex) {
    rollbacks = new DiskRollbacks(cluster, nodes.get(nodeIndex), invariants);
    return this;
  }

  /** Adds the faults of {@link TwoDiskRollbacks} on the node at {@code nodeIndex} and the next. */
  DatabaseSimulation enableTwoDiskRollbacks(int nodeIndex) {
    cluster.splitBatches();
    twoDiskRollbacks =
        new TwoDiskRollbacks(
            cluster, nodes.get((nodeIndex + 1) % nodes.size()), nodes.get(nodeIndex), invariants);
    return this;
  }

  /** Spreads each node's log and state over many files. */
  DatabaseSimulation enableSmallParts() {
    nodes.forEach(node -> node.setPartBytes(2 * MEMTABLE_BYTES));
    return this;
  }

  /** Makes each node purge its log down to {@code retentionBytes}. */
  DatabaseSimulation enablePurging(long retentionBytes) {
    nodes.forEach(node -> node.setLogRetentionBytes(retentionBytes));
    return enableSmallParts();
  }

  /** Adds a fault: the node at {@code nodeIndex} restarts with an inverted byte at any offset. */
  DatabaseSimulation enableCorruption(int nodeIndex) {
    corruptedNode = nodes.get(nodeIndex);
    return this;
  }

  /** Throws {@link AssertionError} at the first violated invariant. */
  Summary run() throws IOException {
    nodes.forEach(SimulatedNode::startProcess);
    cluster.startFirstTerm();
    runUntil(
        "replication starts",
        () -> nodes.stream().allMatch(node -> node.getDatabase().createReport().caughtUp()));
    cluster.getManager().startProcess();
    sendWrites();
    for (int index = 0; index < FAULT_COUNT; index++) {
      simulator.scheduleTask(random.nextLong(FAULT_PHASE_NANOS), this::injectFault);
    }
    long healNanos = simulator.getNowNanos() + FAULT_PHASE_NANOS;
    if (rollbacks != null) {
      rollbacks.runUntil(healNanos);
    }
    if (twoDiskRollbacks != null) {
      twoDiskRollbacks.runUntil(healNanos);
    }
    if (corruptedNode != null) {
      for (int index = 0; index < CORRUPTION_COUNT; index++) {
        simulator.scheduleTask(random.nextLong(FAULT_PHASE_NANOS), this::corruptDisk);
      }
    }
    runUntil("the faults end", () -> simulator.getNowNanos() > healNanos);

    healed = true;
    network.setErrorProbability(0);
    nodes.forEach(node -> node.getStorage().cutPowerAfter(Long.MAX_VALUE));
    int expectedAckCount = invariants.getAckCount() + ACKS_AFTER_HEALING;
    runUntil("writes are acknowledged again", () -> invariants.getAckCount() >= expectedAckCount);
    loadRunning = false;
    runUntil("the nodes converge", this::hasConverged);
    for (SimulatedNode node : nodes) {
      invariants.checkConvergedNode(node.getDatabase(), findPrimary().orElseThrow().getDatabase());
    }
    return new Summary(
        simulator.getEventCount(),
        invariants.getAckCount(),
        invariants.getPromotionCount(),
        rollbacks == null ? 0 : rollbacks.getRollbackCount(),
        nodes.stream().mapToInt(SimulatedNode::getReceivedSegmentCount).sum());
  }

  private long drawLatencyNanos(RandomStream route) {
    long maxMillis = !healed && route.drawBoolean(LONG_DELAY_PROBABILITY) ? 100 : 3;
    return route.nextLong(maxMillis * MILLISECOND);
  }

  private void runUntil(String description, BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      if (simulator.getNowNanos() > DEADLINE_NANOS) {
        throw new AssertionError(
            "timeout before "
                + description
                + ": "
                + nodes.stream().map(node -> node.getDatabase().createReport()).toList());
      }
      simulator.runNextEvent();
      for (SimulatedNode node : nodes) {
        if (node.getDatabase() != null) {
          invariants.checkNode(node);
        }
      }
    }
  }

  /** Every node that considers itself primary gets writes, deposed ones included. */
  private void sendWrites() {
    for (SimulatedNode node : nodes) {
      node.getScheduler()
          .runTask(
              () -> {
                if (node.isPrimary()) {
                  invariants.submitWrite(node);
                }
              });
    }
    if (loadRunning) {
      simulator.scheduleTask(random.nextLong(10 * MILLISECOND), this::sendWrites);
    }
  }

  private void injectFault() {
    SimulatedNode anyNode = nodes.get(random.nextInt(nodes.size()));
    SimulatedNode target = random.nextBoolean() ? findPrimary().orElse(anyNode) : anyNode;
    long durationNanos = cluster.drawFaultNanos();
    List<Runnable> faults =
        List.of(
            () -> target.crashAndRestart(false),
            () -> target.crashAndRestart(true),
            () -> target.getStorage().cutPowerAfter(random.nextInt(12)),
            () -> nodes.forEach(node -> node.crashAndRestart(true)),
            () -> target.getScheduler().getProcess().pause(durationNanos),
            () -> target.getDiskQueue().stallOperations(durationNanos),
            () -> stallApply(target, durationNanos),
            () -> stallRoutes(target.getName(), 1.0, durationNanos),
            () -> stallRoutes(target.getName(), 0.4, durationNanos),
            cluster.getManager()::startProcess,
            cluster.getManager()::requestSwitchover);
    faults.get(random.nextInt(faults.size())).run();
  }

  private void corruptDisk() {
    corruptedNode.crashAndRestart(false);
    corruptedNode.corruptDisk();
  }

  private static void stallApply(SimulatedNode node, long durationNanos) {
    node.getScheduler().runTask(() -> node.getDatabase().setApplyStalled(true));
    node.getScheduler()
        .scheduleTask(durationNanos, () -> node.getDatabase().setApplyStalled(false));
  }

  private void stallRoutes(String node, double probability, long durationNanos) {
    for (String peer :
        Stream.concat(cluster.getNodeNames().stream(), Stream.of(SimulatedManager.NAME)).toList()) {
      if (random.nextDouble() < probability) {
        network.getPath(node, peer).stallOperations(durationNanos);
      }
      if (random.nextDouble() < probability) {
        network.getPath(peer, node).stallOperations(durationNanos);
      }
    }
  }

  private Optional<SimulatedNode> findPrimary() {
    return cluster.listPrimaries().stream().findFirst();
  }

  private boolean hasConverged() {
    if (nodes.stream().anyMatch(node -> node.getDatabase() == null) || findPrimary().isEmpty()) {
      return false;
    }
    NodeReport primary = findPrimary().orElseThrow().getDatabase().createReport();
    return nodes.stream()
        .map(node -> node.getDatabase().createReport())
        .allMatch(
            report ->
                report.term() == primary.term()
                    && report.received().equals(primary.received())
                    && report.applied().equals(primary.received()));
  }
}
