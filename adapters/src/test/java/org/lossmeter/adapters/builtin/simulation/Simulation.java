package org.lossmeter.adapters.builtin.simulation;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.settings.TrialSettings;

/**
 * One seeded run of three database nodes and a failover manager: writes under random faults, then a
 * period without faults in which the cluster must acknowledge writes again and converge.
 */
final class Simulation {
  static final List<String> NODE_NAMES = List.of("database-1", "database-2", "database-3");
  private static final long MILLISECOND = EventQueue.MILLISECOND;
  private static final long FAULT_PHASE_NANOS = 3_000 * MILLISECOND;
  private static final long DEADLINE_NANOS = 20_000 * MILLISECOND;
  private static final int FAULT_COUNT = 12;
  private static final int ACKS_AFTER_HEALING = 50;

  record Summary(long eventCount, int ackCount, int promotionCount, int rollbackCount) {}

  private final TrialSettings settings;
  private final InjectedBug bug;
  private final Random random;
  private final EventQueue queue = new EventQueue();
  private final SimulatedNetwork network;
  private final List<SimulatedNode> nodes;
  private final SimulatedManager manager;
  private final Invariants invariants = new Invariants(this);
  private DiskRollbacks rollbacks;
  private boolean loadRunning = true;

  Simulation(TrialSettings settings, long seed, InjectedBug bug) {
    this.settings = settings;
    this.bug = bug;
    this.random = new Random(new SplittableRandom(seed).nextLong());
    this.network = new SimulatedNetwork(queue, random);
    this.nodes = NODE_NAMES.stream().map(name -> new SimulatedNode(this, name)).toList();
    this.manager = new SimulatedManager(this);
  }

  /** Adds a fault: the node at {@code nodeIndex} restarts from old copies of its disk. */
  Simulation enableDiskRollbacks(int nodeIndex) {
    rollbacks = new DiskRollbacks(this, nodes.get(nodeIndex), invariants);
    return this;
  }

  /** Throws {@link AssertionError} at the first violated invariant. */
  Summary run() throws IOException {
    nodes.forEach(SimulatedNode::startProcess);
    nodes.get(0).getDatabase().promote(1, NODE_NAMES.subList(1, 3), true);
    for (SimulatedNode replica : nodes.subList(1, 3)) {
      replica.getDatabase().repoint(1, NODE_NAMES.get(0));
    }
    runUntil(
        "replication starts",
        () -> nodes.stream().allMatch(node -> node.getDatabase().createReport().caughtUp()));
    manager.restartProcess();
    manager.runTicks();
    sendWrites();
    for (int index = 0; index < FAULT_COUNT; index++) {
      queue.scheduleEvent(random.nextLong(FAULT_PHASE_NANOS), this::injectFault);
    }
    long healNanos = queue.getNanoTime() + FAULT_PHASE_NANOS;
    if (rollbacks != null) {
      rollbacks.runUntil(healNanos);
    }
    runUntil("the faults end", () -> queue.getNanoTime() > healNanos);

    network.heal();
    nodes.forEach(node -> node.getStorage().cutPowerAfter(Long.MAX_VALUE));
    int expectedAckCount = invariants.getAckCount() + ACKS_AFTER_HEALING;
    runUntil("writes are acknowledged again", () -> invariants.getAckCount() >= expectedAckCount);
    loadRunning = false;
    runUntil("the nodes converge", this::hasConverged);
    for (SimulatedNode node : nodes) {
      invariants.checkConvergedNode(node.getDatabase(), findPrimary().orElseThrow().getDatabase());
    }
    return new Summary(
        queue.getScheduledCount(),
        invariants.getAckCount(),
        invariants.getPromotionCount(),
        rollbacks == null ? 0 : rollbacks.getRollbackCount());
  }

  TrialSettings getSettings() {
    return settings;
  }

  InjectedBug getBug() {
    return bug;
  }

  Random getRandom() {
    return random;
  }

  EventQueue getQueue() {
    return queue;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  SimulatedNode getNode(String name) {
    return nodes.get(NODE_NAMES.indexOf(name));
  }

  /** Draws a duration on either side of the failure detection timeout. */
  long drawFaultNanos() {
    return random.nextLong(4 * settings.failover().detectionTimeout().toNanos());
  }

  private void runUntil(String description, BooleanSupplier condition) throws IOException {
    while (!condition.getAsBoolean()) {
      if (queue.getNanoTime() > DEADLINE_NANOS) {
        throw new AssertionError(
            "timeout before "
                + description
                + ": "
                + nodes.stream().map(node -> node.getDatabase().createReport()).toList());
      }
      queue.runNextEvent();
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
      node.getProcess()
          .runTask(
              () -> {
                if (node.isPrimary()) {
                  invariants.submitWrite(node, () -> {});
                }
              });
    }
    if (loadRunning) {
      queue.scheduleEvent(random.nextLong(10 * MILLISECOND), this::sendWrites);
    }
  }

  private void injectFault() {
    SimulatedNode anyNode = nodes.get(random.nextInt(nodes.size()));
    SimulatedNode target = random.nextBoolean() ? findPrimary().orElse(anyNode) : anyNode;
    long durationNanos = drawFaultNanos();
    List<Runnable> faults =
        List.of(
            () -> target.crashProcess(false),
            () -> target.crashProcess(true),
            () -> target.getStorage().cutPowerAfter(random.nextInt(12)),
            () -> nodes.forEach(node -> node.crashProcess(true)),
            () -> target.getProcess().pause(durationNanos),
            () -> target.getProcess().stallDisk(durationNanos),
            () -> stallApply(target, durationNanos),
            () -> stallRoutes(target.getName(), 1.0, durationNanos),
            () -> stallRoutes(target.getName(), 0.4, durationNanos),
            manager::restartProcess,
            manager::requestSwitchover);
    faults.get(random.nextInt(faults.size())).run();
  }

  private static void stallApply(SimulatedNode node, long durationNanos) {
    node.getProcess().runTask(() -> node.getDatabase().setApplyStalled(true));
    node.getProcess().scheduleTask(durationNanos, () -> node.getDatabase().setApplyStalled(false));
  }

  private void stallRoutes(String node, double probability, long durationNanos) {
    for (String peer :
        Stream.concat(NODE_NAMES.stream(), Stream.of(SimulatedManager.NAME)).toList()) {
      if (random.nextDouble() < probability) {
        network.stallRoute(node, peer, durationNanos);
      }
      if (random.nextDouble() < probability) {
        network.stallRoute(peer, node, durationNanos);
      }
    }
  }

  private Optional<SimulatedNode> findPrimary() {
    return nodes.stream().filter(SimulatedNode::isPrimary).findFirst();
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
