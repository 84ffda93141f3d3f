package org.lossmeter.agent.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Polling;
import org.lossmeter.control.BoundStep;
import org.lossmeter.network.LinkRule;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.storage.StorageControl;

/** Applies the local part of each fault step, and remembers its effect. Thread-safe. */
public final class FaultApplier {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  private final Map<String, ManagedProcess> processes;
  private final LinkFaults links;
  private final NodeLauncher nodeLauncher;
  private final ServerCommands serverCommands;
  private final Random random;
  private final Map<ManagedProcess, DiskFaults> diskFaults = new ConcurrentHashMap<>();
  private final List<AppliedStep> appliedSteps = new CopyOnWriteArrayList<>();
  private final Set<Incarnation> shuttingDown = ConcurrentHashMap.newKeySet();

  private interface ProcessOperation {
    boolean applyTo(ManagedProcess process) throws IOException;
  }

  public FaultApplier(
      Map<String, ManagedProcess> processes,
      LinkFaults links,
      NodeLauncher nodeLauncher,
      ServerCommands serverCommands,
      long seed) {
    this.serverCommands = serverCommands;
    this.processes = processes;
    this.links = links;
    this.nodeLauncher = nodeLauncher;
    this.random = new Random(seed);
  }

  /** If the step fails halfway, the effects that it had until then are reverted as usual. */
  public void applyStep(BoundStep bound) throws IOException {
    AppliedStep applied = new AppliedStep(bound.id());
    appliedSteps.add(applied);
    try {
      createEffects(bound, applied);
    } finally {
      Duration duration = bound.step().duration();
      if (duration != null) {
        BlockingTasks.scheduleTask(
            "reverting step " + bound.id(), duration, applied::revertEffects);
      }
    }
  }

  /** Reverts every step whose ID starts with {@code idPrefix}, even if some of them fail. */
  public void revertSteps(String idPrefix) {
    BlockingTasks.runAll(
        appliedSteps.stream()
            .filter(step -> step.getId().startsWith(idPrefix))
            .map(step -> step::revertEffects));
  }

  public List<StepEffect> listEffects(String stepId) throws IOException {
    List<StepEffect> counts = new ArrayList<>();
    for (AppliedStep step : appliedSteps) {
      if (step.getId().equals(stepId)) {
        step.addAffectedCounts(counts);
      }
    }
    return counts;
  }

  private void createEffects(BoundStep bound, AppliedStep applied) throws IOException {
    FaultStep step = bound.step();
    List<ManagedProcess> targets =
        bound.targets().stream().map(processes::get).filter(Objects::nonNull).toList();
    if (Set.of(Action.RESTART, Action.SNAPSHOT, Action.WIPE).contains(step.action())) {
      Polling.waitUntil(
          READY_TIMEOUT,
          () ->
              targets.stream()
                  .flatMap(target -> target.findRunning().stream())
                  .noneMatch(shuttingDown::contains));
    }
    switch (step.action()) {
      case SIGNAL ->
          applied.addEffect(
              sendSignal(Objects.requireNonNull(step.signal()), targets, step.autoRestart()));
      case POWER_CUT -> applied.addEffect(cutPower(targets, step.autoRestart()));
      case RESTART -> applied.addEffect(restartProcesses(targets));
      case SNAPSHOT -> applied.addEffect(applyToEach(targets, this::takeSnapshot));
      case WIPE ->
          applied.addEffect(
              applyToEach(
                  targets, process -> DiskContents.wipeDisk(process, step, nodeLauncher, random)));
      case LINK_STALL -> applyLinkRule(bound, LinkRule.Kind.STALL, applied);
      case LINK_DELAY -> applyLinkRule(bound, LinkRule.Kind.DELAY, applied);
      case LINK_LIMIT -> applyLinkRule(bound, LinkRule.Kind.LIMIT, applied);
      case LINK_RESET -> applyLinkRule(bound, LinkRule.Kind.RESET, applied);
      case DISK_STALL, DISK_DELAY, DISK_FULL -> {
        for (ManagedProcess target : targets) {
          applied.addEffect(getDiskFaults(target).applyFault(step));
        }
      }
      case PROMOTE, REPOINT, PURGE_RELAY_LOG, CHANGE_SETTING -> {
        for (ManagedProcess target : targets) {
          applied.addEffect(serverCommands.applyCommand(bound, target));
        }
      }
      case APPLY_STALL, LOAD_BURST, SWITCHOVER, WAIT, HEAL, EXTERNAL ->
          throw new IOException("an agent does not apply the action " + step.action().getLabel());
    }
  }

  /** A native server is stopped during the copy, which then equals its files after a crash. */
  private boolean takeSnapshot(ManagedProcess target) throws IOException {
    if (!target.isNative()) {
      return DiskContents.takeSnapshot(target);
    }
    Effect stop = sendSignal(Signal.STOP, List.of(target), false);
    try {
      nodeLauncher.takeSnapshot(
          target.getConfiguration(), target.getFiles().getSnapshotDirectory());
    } finally {
      stop.revertEffect();
    }
    return true;
  }

  private void applyLinkRule(BoundStep bound, LinkRule.Kind kind, AppliedStep applied)
      throws IOException {
    applied.addEffect(
        new ProcessLiveness(
            Stream.concat(bound.targets().stream(), bound.peers().stream())
                .map(processes::get)
                .filter(Objects::nonNull)
                .toList()));
    links.applyRule(bound, kind, applied);
  }

  private Effect sendSignal(Signal signal, List<ManagedProcess> targets, boolean autoRestart)
      throws IOException {
    boolean terminates = signal == Signal.KILL || signal == Signal.TERM;
    if (terminates) {
      targets.forEach(target -> target.setAutoRestart(autoRestart));
    }
    Map<String, Incarnation> runningByName = new LinkedHashMap<>();
    for (ManagedProcess target : targets) {
      target
          .findRunning()
          .ifPresent(incarnation -> runningByName.put(target.getName(), incarnation));
    }
    List<Incarnation> running = List.copyOf(runningByName.values());
    links.saveCounts(running);
    Incarnation.sendSignal(signal, running);
    // A graceful shutdown can outlast any timeout, for example while a commit waits for a replica.
    if (signal == Signal.KILL) {
      running.stream().map(Incarnation::awaitExit).forEach(CompletableFuture::join);
    } else if (signal == Signal.TERM) {
      shuttingDown.addAll(running);
    }
    return new Effect() {
      @Override
      public List<StepEffect> countAffected() {
        return countEachOnce(runningByName.keySet());
      }

      @Override
      public void revertEffect() throws IOException {
        if (signal == Signal.STOP) {
          Incarnation.revertStop(running);
        }
      }
    };
  }

  private Effect cutPower(List<ManagedProcess> targets, boolean autoRestart) throws IOException {
    Effect effect = sendSignal(Signal.KILL, targets, false);
    for (ManagedProcess target : targets) {
      long discardedBytes =
          target.modifyFiles(
              files ->
                  target.isNative()
                      ? nodeLauncher.cutPower(target.getConfiguration())
                      : new StorageControl(files.runtimeDirectory())
                          .cutPower(files.dataDirectory(), random));
      target.recordEvent(
          EventKinds.POWER_CUT, Map.of("discarded_bytes", Long.toString(discardedBytes)));
      if (autoRestart && target.getRole() != Role.DATABASE) {
        target.startProcess();
      }
    }
    return effect;
  }

  private static Effect restartProcesses(List<ManagedProcess> targets) throws IOException {
    Map<String, Incarnation> started = new HashMap<>();
    for (ManagedProcess target : targets) {
      target.startProcess().ifPresent(incarnation -> started.put(target.getName(), incarnation));
    }
    Polling.waitUntil(
        READY_TIMEOUT,
        () ->
            started.values().stream()
                .allMatch(incarnation -> incarnation.isReady() || !incarnation.isAlive()));
    started.values().removeIf(incarnation -> !incarnation.isReady());
    return () -> countEachOnce(started.keySet());
  }

  private DiskFaults getDiskFaults(ManagedProcess target) {
    return diskFaults.computeIfAbsent(target, process -> new DiskFaults(process, nodeLauncher));
  }

  private static Effect applyToEach(List<ManagedProcess> targets, ProcessOperation operation)
      throws IOException {
    Set<String> affected = new HashSet<>();
    for (ManagedProcess target : targets) {
      if (operation.applyTo(target)) {
        affected.add(target.getName());
      }
    }
    return () -> countEachOnce(affected);
  }

  private static List<StepEffect> countEachOnce(Set<String> targets) {
    return targets.stream().sorted().map(target -> StepEffect.ofProcess(target, 1)).toList();
  }
}
