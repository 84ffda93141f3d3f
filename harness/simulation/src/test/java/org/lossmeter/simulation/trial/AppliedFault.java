package org.lossmeter.simulation.trial;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lossmeter.common.Json;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.WipeMode;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.ProcessActions;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** The part of one fault step that concerns the processes of one machine. */
final class AppliedFault {
  private static final long CONGESTION_DELAY_NANOS = 150 * Simulator.MILLISECOND;

  private final TrialEnvironment environment;
  private final BoundStep bound;
  private final FaultStep step;
  private final List<Supplier<StepEffect>> effects = new ArrayList<>();
  private final List<Runnable> reversals = new ArrayList<>();

  AppliedFault(TrialEnvironment environment, BoundStep bound) {
    this.environment = environment;
    this.bound = bound;
    this.step = bound.step();
  }

  BoundStep getBoundStep() {
    return bound;
  }

  String getId() {
    return bound.id();
  }

  CompletableFuture<Void> applyTo(SupervisedProcess process) {
    String name = process.getPlan().name();
    if (bound.peers().contains(name)) {
      addEffect(name, process.getProcess().isAlive());
    }
    if (bound.targets().contains(name)) {
      environment.truth().recordInjection(bound);
      boolean needsDeadTarget = step.action() == Action.RESTART || step.action() == Action.WIPE;
      addEffect(
          name,
          step.action() == Action.SNAPSHOT || process.getProcess().isAlive() != needsDeadTarget);
      if (step.action() == Action.RESTART) {
        return process.restartProcess();
      }
      affectTarget(name, process);
    }
    return CompletableFuture.completedFuture(null);
  }

  List<StepEffect> listEffects() {
    return effects.stream().map(Supplier::get).toList();
  }

  void revertEffects() {
    if (!reversals.isEmpty()) {
      environment.truth().recordReversal(step);
      reversals.forEach(Runnable::run);
      reversals.clear();
    }
  }

  private void affectTarget(String name, SupervisedProcess target) {
    switch (step.action()) {
      case SIGNAL -> sendSignal(target);
      case POWER_CUT -> killProcess(target);
      case SNAPSHOT -> getNode(name).takeSnapshot();
      case WIPE -> {
        WipeMode mode = ((DiskActions.Wipe) step.parameters()).wipe();
        environment.failures().recordWipe(name);
        // Only a power cut tears the tail of a simulated log.
        if (!target.getProcess().isAlive() && mode != WipeMode.TORN_TAIL) {
          Runnable wipe =
              mode == WipeMode.SNAPSHOT ? getNode(name)::restoreSnapshot : getNode(name)::wipeDisk;
          wipe.run();
        }
      }
      case LINK_STALL -> impairLinks(name, IoPath.FaultKind.STALL);
      case LINK_DELAY, LINK_LIMIT, LINK_LOSS -> impairLinks(name, IoPath.FaultKind.DELAY);
      case LINK_RESET -> impairLinks(name, IoPath.FaultKind.FAILURE);
      case DISK_STALL ->
          impairPaths(name, null, IoPath.FaultKind.STALL, List.of(getNode(name).getDiskQueue()));
      case DISK_DELAY ->
          impairPaths(name, null, IoPath.FaultKind.DELAY, List.of(getNode(name).getDiskQueue()));
      default -> throw new AssertionError("no scenario sends an agent the action " + step.action());
    }
  }

  private void sendSignal(SupervisedProcess target) {
    SimulatedProcess process = target.getProcess();
    ProcessActions.SendSignal send = (ProcessActions.SendSignal) step.parameters();
    switch (send.signal()) {
      case KILL, TERM -> killProcess(target);
      case CONT -> process.removeSuspension(Signal.STOP);
      case STOP -> {
        process.addSuspension(Signal.STOP);
        reversals.add(() -> process.removeSuspension(Signal.STOP));
      }
    }
  }

  private void killProcess(SupervisedProcess target) {
    if (target.getPlan().role() == Role.DATABASE) {
      getNode(target.getPlan().name()).killProcess(step.action() == Action.POWER_CUT);
    } else {
      target.killProcess(readField("auto_restart", Boolean.class));
    }
  }

  private void impairLinks(String target, IoPath.FaultKind kind) {
    for (String peer : bound.peers()) {
      IoPath outbound = environment.getPath(target, peer);
      IoPath inbound = environment.getPath(peer, target);
      List<IoPath> paths =
          switch (readField("direction", Direction.class)) {
            case OUTBOUND -> List.of(outbound);
            case INBOUND -> List.of(inbound);
            case BOTH -> List.of(outbound, inbound);
          };
      impairPaths(target, peer, kind, paths);
    }
  }

  private void impairPaths(String target, String peer, IoPath.FaultKind kind, List<IoPath> paths) {
    Duration delay = readField("delay", Duration.class);
    long delayNanos =
        step.action() == Action.LINK_LIMIT || step.action() == Action.LINK_LOSS
            ? CONGESTION_DELAY_NANOS
            : delay == null ? 0 : delay.toNanos();
    List<IoPath.Fault> faults =
        paths.stream().map(path -> path.addFault(kind, delayNanos)).toList();
    reversals.add(() -> faults.forEach(IoPath.Fault::removeFault));
    effects.add(
        () ->
            new StepEffect(
                target, peer, faults.stream().mapToLong(IoPath.Fault::getAffectedCount).sum()));
  }

  private void addEffect(String process, boolean affected) {
    effects.add(() -> StepEffect.ofProcess(process, affected ? 1 : 0));
  }

  private SimulatedServer getNode(String name) {
    return environment.cluster().getNode(name);
  }

  /** Reads a field that several actions have. */
  private <T> T readField(String name, Class<T> type) {
    return Json.getMapper()
        .convertValue(Json.getMapper().valueToTree(step.parameters()).get(name), type);
  }
}
