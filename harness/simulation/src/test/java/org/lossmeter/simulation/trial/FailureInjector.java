package org.lossmeter.simulation.trial;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.database.GtidServer;
import org.lossmeter.simulation.kernel.RandomStream;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** Injects the failures that no step of the trial causes. */
final class FailureInjector {
  private static final long LEDGER_CHECK_INTERVAL_NANOS = 100 * Simulator.MILLISECOND;
  private static final int MAX_HIDDEN_ROWS = 20;

  private final TrialEnvironment environment;
  private final Simulator simulator;
  private final RandomStream random;
  private final Scenario scenario;
  private final List<MachineFailure> pendingFailures;
  private Runnable rowReturn;
  private int round = 1;
  private boolean restoring;
  private long decidedReadCount;

  FailureInjector(TrialEnvironment environment, Scenario scenario) {
    this.environment = environment;
    this.simulator = environment.getSimulator();
    random = simulator.getRandom("hidden rows");
    this.scenario = scenario;
    pendingFailures = new ArrayList<>(scenario.machineFailures());
  }

  void scheduleFailures() {
    for (Scenario.Failure failure : scenario.unplannedFailures()) {
      simulator.scheduleTask(
          failure.startMillis() * Simulator.MILLISECOND, () -> failProcess(failure));
    }
    if (!pendingFailures.isEmpty()) {
      new SimulatedProcess(simulator, 0)
          .scheduleRepeatedly(() -> LEDGER_CHECK_INTERVAL_NANOS, this::updateLedger);
    }
  }

  /** Must run for each request that a controller sends. */
  void handleRequest(Method request) {
    if (restoring && Stage.MARKER.beginsWith(request)) {
      round++;
      restoring = false;
    }
    restoring |= Stage.RESTORE.beginsWith(request);
    boolean readDecided =
        pendingFailures.stream().anyMatch(failure -> failure.stage() == Stage.SEGMENT)
            && updateDecidedReads();
    for (MachineFailure failure : List.copyOf(pendingFailures)) {
      boolean begun =
          failure.stage() == Stage.SEGMENT ? readDecided : failure.stage().beginsWith(request);
      if (begun && round >= failure.round()) {
        pendingFailures.remove(failure);
        simulator.scheduleTask(
            failure.delayMillis() * Simulator.MILLISECOND, () -> failMachine(failure));
      }
    }
    if (Stage.FAULT_START.beginsWith(request)) {
      environment.truth().recordRoundStart();
      environment.failures().recordRoundStart();
      toggleOldRows();
    }
  }

  /** Returns whether the ledger has decided a read since the last call. */
  private boolean updateDecidedReads() {
    long previousCount = decidedReadCount;
    decidedReadCount =
        environment.ledger().getDecisions().keySet().stream()
            .filter(key -> key.endsWith("fault/result") || key.contains("fault/read/"))
            .count();
    return decidedReadCount > previousCount;
  }

  private void failProcess(Scenario.Failure failure) {
    SupervisedProcess target = environment.processes().get(failure.process());
    long pauseNanos = failure.pauseMillis() * Simulator.MILLISECOND;
    if (pauseNanos == 0) {
      target.killProcess(true);
      target.recordUnplannedFault(UnplannedFault.Kind.EXITED, 0);
    } else {
      target.getProcess().pause(pauseNanos);
      target.recordUnplannedFault(UnplannedFault.Kind.STOPPED, pauseNanos);
    }
  }

  private void failMachine(MachineFailure failure) {
    SimulatedMachine machine = environment.getMachine(failure.process());
    if (machine.getProcess().isAlive() && !environment.failures().hasAttemptEnded()) {
      environment.truth().recordMachineFailure(failure);
      environment
          .failures()
          .recordMachineFailure(failure, RecordedState.capture(environment, machine));

      machine.injectFailure(failure);
      updateLedger();
    }
  }

  private void updateLedger() {
    environment
        .ledger()
        .updateMajority(
            hasLedgerMajority(node -> node.getProcess().isAlive()),
            hasLedgerMajority(node -> node.getProcess().isRunnable()),
            hasLedgerMajority(
                node ->
                    node.getProcess().isRunnable()
                        && !node.hasUnplannedFault(UnplannedFault.Kind.DISK_FULL)));
  }

  private boolean hasLedgerMajority(Predicate<SupervisedProcess> condition) {
    List<ProcessPlan> nodes = environment.plan().getProcesses(Role.LEDGER);
    return 2
            * Lists.countMatches(
                nodes, node -> condition.test(environment.processes().get(node.name())))
        > nodes.size();
  }

  private void toggleOldRows() {
    if (scenario.database() != DatabaseModel.GTID_HIDING_OLD_ROWS || random.drawBoolean(0.4)) {
      return;
    }
    if (rowReturn == null) {
      GtidServer server = (GtidServer) random.drawElement(environment.cluster().getNodes());
      Set<Integer> hiddenIds = new HashSet<>(server.readLogIds());
      rowReturn = server.hideOldRows(random.nextInt(1, MAX_HIDDEN_ROWS));
      server.readLogIds().forEach(hiddenIds::remove);
      environment.truth().recordHiddenRows(hiddenIds);
    } else {
      rowReturn.run();
      rowReturn = null;
    }
  }
}
