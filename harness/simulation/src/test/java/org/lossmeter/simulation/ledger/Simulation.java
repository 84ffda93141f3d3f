package org.lossmeter.simulation.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * One deterministic run of the production state machines: 10 virtual seconds of load and faults,
 * then a phase without new faults in which all work must complete.
 */
public final class Simulation {
  private static final long FAULT_PHASE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long LIVENESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_CONTROLLERS = 6;

  /** The outcome of a run. Equal seeds give equal results. */
  public record Result(
      boolean sealed,
      long eventCount,
      long committedCount,
      long trafficDigest,
      int replacementCount) {}

  private final Simulator simulator;
  private final Membership membership;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedWriter> writers = new ArrayList<>();
  private final List<SimulatedController> controllers = new ArrayList<>();
  private final LedgerNetwork network;
  private final InvariantChecker checker;
  private final FaultInjector faults;

  /** Runs the recurring faults and operations; it is killed when the fault phase ends. */
  private final SimulatedProcess driver;

  private Simulation(long seed) {
    simulator = new Simulator(seed);
    membership = new Membership(simulator.drawBoolean(0.7) ? 3 : 5, TimeUnit.SECONDS.toNanos(2));
    network = new LedgerNetwork(simulator, nodes);
    driver = new SimulatedProcess(simulator);
    for (int index = 0; index < membership.nodeCount(); index++) {
      nodes.add(new SimulatedNode(simulator, network, membership, index));
    }
    for (int remaining = 1 + simulator.getRandom().nextInt(3); remaining > 0; remaining--) {
      writers.add(new SimulatedWriter(simulator, network, membership, getHostCount()));
    }
    checker = new InvariantChecker(nodes, writers);
    faults = new FaultInjector(simulator, network, nodes, checker);
  }

  /** Runs {@code seed}. A failure's message names the seed and the violated invariant. */
  public static Result runSeed(long seed) {
    return runSeed(seed, /* replacesNodes= */ false);
  }

  /** Like {@link #runSeed}, while nodes also move to other machines. */
  public static Result runSeedWithReplacements(long seed) {
    return runSeed(seed, /* replacesNodes= */ true);
  }

  private static Result runSeed(long seed, boolean replacesNodes) {
    Simulation simulation = new Simulation(seed);
    try {
      if (replacesNodes) {
        simulation.repeatAction(List.of(1_500, 6_000), simulation.faults::replaceNode);
      }
      simulation.runFaultPhase();
      return simulation.runLivenessPhase();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "Seed "
              + seed
              + " failed at event "
              + simulation.simulator.getEventCount()
              + ": "
              + e.getMessage(),
          e);
    }
  }

  private void runFaultPhase() {
    faults.startNodes();
    startController();
    repeatAction(List.of(1_000, 4_000, 12_000), faults::injectNodeFault);
    repeatAction(List.of(2_000, 40_000), faults::injectDiskFault);
    repeatAction(List.of(200, 1_000, 40_000), this::blockClientLinks);
    repeatAction(List.of(4_000, 40_000), this::injectClientFault);
    repeatAction(List.of(6_000, 40_000), this::startController);
    repeatAction(
        List.of(1_000),
        () ->
            controllers.forEach(
                controller -> controller.getProcess().runTask(controller::proposeValue)));
    driver.scheduleTask(
        simulator.getRandom().nextLong(2 * FAULT_PHASE_NANOS),
        () -> repeatAction(List.of(2_000), this::requestSeal));
    runUntil(() -> simulator.getNowNanos() >= FAULT_PHASE_NANOS);
    driver.kill();
  }

  private Result runLivenessPhase() {
    network.stopMessageLoss();
    writers.forEach(SimulatedWriter::stopAppending);
    SimulatedController controller = addController();
    CompletableFuture<Void> recovery = controller.recoverDecisions();
    runUntil(() -> controller.hasReportedMajorityLoss() || isQuiescent());
    CompletableFuture<Void> completion =
        recovery
            .thenCompose(unused -> controller.sealAndRead())
            .thenCompose(unused -> controller.proposeValue());
    runUntil(() -> controller.hasReportedMajorityLoss() || completion.isDone());
    Invariant.WORK_COMPLETES.check(!completion.isCompletedExceptionally());
    return new Result(
        completion.isDone(),
        simulator.getEventCount(),
        writers.stream().mapToLong(SimulatedWriter::getCommittedCount).sum(),
        network.getTrafficDigest(),
        faults.getReplacementCount());
  }

  /** Returns whether the writers have drained and every node serves every committed entry. */
  private boolean isQuiescent() {
    for (SimulatedWriter writer : writers) {
      for (SimulatedNode node : nodes) {
        if (!writer.isDrained()
            || !node.isInService()
            || node.getDisk().getDurableCount(writer.getStream()) < writer.getCommittedCount()) {
          return false;
        }
      }
    }
    return true;
  }

  private void runUntil(BooleanSupplier condition) {
    long deadlineNanos = simulator.getNowNanos() + LIVENESS_TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      simulator.runNextEvent();
      checker.checkState();
      for (SimulatedController controller : controllers) {
        Invariant.MINORITY_FAULTS_STAY_VALID.check(
            !faults.isMinorityOnly() || !controller.hasReportedMajorityLoss());
      }
      Invariant.WORK_COMPLETES.check(simulator.getNowNanos() < deadlineNanos);
    }
  }

  /** Repeats {@code action} at random intervals, whose maximum is drawn once per run. */
  private void repeatAction(List<Integer> maxIntervalsMillis, Runnable action) {
    int maxIntervalMillis = simulator.drawElement(maxIntervalsMillis);
    driver.scheduleRepeatedly(() -> simulator.getRandom().drawNanos(maxIntervalMillis), action);
  }

  /** Starts a replacement while its predecessors keep running. */
  private void startController() {
    if (controllers.size() < MAX_CONTROLLERS) {
      SimulatedController controller = addController();
      controller.recoverDecisions();
      controller.proposeValue();
    }
  }

  private SimulatedController addController() {
    SimulatedController controller =
        new SimulatedController(simulator, network, membership, getHostCount(), checker);
    controllers.add(controller);
    return controller;
  }

  private void requestSeal() {
    controllers.forEach(controller -> controller.getProcess().runTask(controller::sealAndRead));
  }

  private void blockClientLinks() {
    int host = simulator.getRandom().nextInt(nodes.size(), getHostCount());
    if (simulator.drawBoolean(0.05)) {
      network.refuseConnections(host, simulator.getRandom().drawNanos(4_000));
    } else {
      faults.blockLinks(host, 0.4, simulator.getRandom().drawNanos(4_000));
    }
  }

  private void injectClientFault() {
    SimulatedProcess process =
        simulator.drawBoolean(0.5)
            ? simulator.drawElement(writers).getProcess()
            : simulator.drawElement(controllers).getProcess();
    if (simulator.drawBoolean(0.15)) {
      process.kill();
    } else {
      process.pause(simulator.getRandom().drawNanos(6_000));
    }
  }

  private int getHostCount() {
    return nodes.size() + writers.size() + controllers.size();
  }
}
