package org.lossmeter.agent.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;
import org.lossmeter.adapter.DiskSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.common.Polling;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.PowerClock;
import org.lossmeter.control.PromotionCondition;
import org.lossmeter.network.LinkRule;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.FaultHost;
import org.lossmeter.settings.action.ProcessActions;

/** Applies the local part of each fault step, and remembers its effect. Thread-safe. */
public final class FaultApplier {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  private final Map<String, ManagedProcess> processes;
  private final LinkFaults links;
  private final PowerCuts powerCuts;
  private final NodeLauncher nodeLauncher;
  private final ServerCommands serverCommands;
  private final Duration failoverDeadline;
  private final Random random;
  private final Map<ManagedProcess, DiskFaults> diskFaults = new ConcurrentHashMap<>();
  private final List<AppliedStep> appliedSteps = new CopyOnWriteArrayList<>();
  private final List<BoundStep> receivedSteps = new CopyOnWriteArrayList<>();
  private final Set<Incarnation> shuttingDown = ConcurrentHashMap.newKeySet();

  /**
   * The number of {@code cont} steps so far. Each has ended every earlier SIGSTOP of its target.
   */
  private final Map<Incarnation, Integer> continuationCounts = new ConcurrentHashMap<>();

  public FaultApplier(
      Map<String, ManagedProcess> processes,
      LinkFaults links,
      PowerCuts powerCuts,
      NodeLauncher nodeLauncher,
      ServerCommands serverCommands,
      Duration failoverDeadline,
      long seed) {
    this.failoverDeadline = failoverDeadline;
    this.serverCommands = serverCommands;
    this.processes = processes;
    this.links = links;
    this.powerCuts = powerCuts;
    this.nodeLauncher = nodeLauncher;
    this.random = new Random(seed);
  }

  /** If the step fails halfway, the effects that it had until then are reverted as usual. */
  public void applyStep(BoundStep bound) throws IOException {
    AppliedStep applied = new AppliedStep(bound.id());
    appliedSteps.add(applied);
    receivedSteps.add(bound);
    try {
      bound.step().parameters().applyOn(new StepHost(bound, applied));
    } finally {
      Duration duration = bound.findAgentTimeout(failoverDeadline);
      if (duration != null) {
        BlockingTasks.scheduleTask(
            "reverting step " + bound.id(), duration, applied::revertEffects);
      }
    }
    revertAfterPromotion(bound, applied);
  }

  private void revertAfterPromotion(BoundStep bound, AppliedStep applied) {
    PromotionCondition promotion = bound.durationStart();
    Duration duration = bound.step().duration();
    if (promotion == null || duration == null) {
      return;
    }
    List<Incarnation> stopped =
        bound.targets().stream()
            .map(processes::get)
            .filter(Objects::nonNull)
            .flatMap(target -> target.findRunning().stream())
            .toList();
    new PromotionTimer(
            serverCommands,
            promotion,
            duration,
            () -> !applied.isReverted() && stopped.stream().anyMatch(Incarnation::isAlive),
            applied::revertEffects)
        .startPolling();
  }

  /** Reverts every step whose ID starts with {@code idPrefix}, even if some of them fail. */
  public void revertSteps(String idPrefix) {
    BlockingTasks.runAll(
        appliedSteps.stream()
            .filter(step -> step.getId().startsWith(idPrefix))
            .map(step -> step::revertEffects));
  }

  public PowerClock readPowerClock() {
    return powerCuts.readClock();
  }

  public List<BoundStep> listSteps(String idPrefix) {
    return receivedSteps.stream().filter(step -> step.id().startsWith(idPrefix)).toList();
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

  private final class StepHost implements FaultHost {
    private final BoundStep bound;
    private final AppliedStep applied;
    private final List<ManagedProcess> targets;

    StepHost(BoundStep bound, AppliedStep applied) {
      this.bound = bound;
      this.applied = applied;
      this.targets = findLocal(bound.targets().stream());
    }

    @Override
    public void sendSignal(Signal signal, boolean autoRestart) throws IOException {
      if (bound.removesPower()) {
        removePower();
        return;
      }
      List<Incarnation> running = new ArrayList<>();
      signalProcesses(signal, targets, autoRestart, running::addAll, applied::addEffect);
      // A graceful shutdown can outlast any timeout, for example while a commit waits for a
      // replica.
      if (signal == Signal.KILL) {
        running.stream().map(Incarnation::awaitExit).forEach(CompletableFuture::join);
      }
    }

    /** If the cut is cancelled, the power returns before the targets continue. */
    private void removePower() throws IOException {
      PowerCuts.Cut cut =
          new PowerCuts.Cut(
              targets.stream()
                  .map(target -> bound.cutNanosByTarget().get(target.getName()))
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null));
      signalProcesses(
          Signal.STOP,
          targets,
          true,
          running -> powerCuts.removePower(cut, targets, running),
          stop -> {
            applied.addEffect(Effect.revertWith(() -> powerCuts.cancelCut(cut)));
            applied.addEffect(stop);
          });
    }

    @Override
    public void cutPower(ProcessActions.PowerCut cut) throws IOException {
      signalProcesses(Signal.KILL, targets, false, running -> {}, applied::addEffect);
      for (ManagedProcess target : targets) {
        powerCuts.finishCut(target, cut.tornWrites());
        if (cut.autoRestart() && target.getRole() != Role.DATABASE) {
          target.startProcess();
        }
      }
    }

    @Override
    public void restartTargets() throws IOException {
      awaitShutdown();
      applied.addEffect(restartProcesses(targets));
    }

    @Override
    public void takeSnapshots() throws IOException {
      awaitShutdown();
      applyToEach(target -> Effect.countIf(takeSnapshot(target), target.getName()));
    }

    @Override
    public void wipeDisks(DiskActions.Wipe wipe) throws IOException {
      awaitShutdown();
      applyToEach(
          target ->
              Effect.countIf(
                  DiskContents.wipeDisk(target, wipe, nodeLauncher, random), target.getName()));
    }

    @Override
    public void impairDisks(DiskActions.Impairment impairment) throws IOException {
      applyToEach(target -> getDiskFaults(target).applyFault(impairment));
    }

    @Override
    public void stallLinks(Direction direction) throws IOException {
      applyLinkRule(LinkRule.Kind.STALL, direction, Duration.ZERO, 0, 0);
    }

    @Override
    public void resetLinks(Direction direction) throws IOException {
      applyLinkRule(LinkRule.Kind.RESET, direction, Duration.ZERO, 0, 0);
    }

    @Override
    public void delayLinks(Direction direction, Duration delay) throws IOException {
      applyLinkRule(LinkRule.Kind.DELAY, direction, delay, 0, 0);
    }

    @Override
    public void limitLinks(Direction direction, int bytesPerSecond) throws IOException {
      applyLinkRule(LinkRule.Kind.LIMIT, direction, Duration.ZERO, bytesPerSecond, 0);
    }

    @Override
    public void dropPackets(Direction direction, double share) throws IOException {
      applyLinkRule(LinkRule.Kind.LOSS, direction, Duration.ZERO, 0, share);
    }

    @Override
    public void promoteTargets() throws IOException {
      runCommand(
          (operator, target) -> serverCommands.promoteNode(operator, target.getName(), bound));
    }

    @Override
    public void repointTargets() throws IOException {
      runCommand(
          (operator, target) -> serverCommands.repointNode(operator, target, bound.peers().get(0)));
    }

    @Override
    public void purgeRelayLogs() throws IOException {
      runCommand(ServerCommands::purgeRelayLog);
    }

    @Override
    public void changeSetting(String name, String value) throws IOException {
      runCommand((operator, target) -> serverCommands.changeSetting(operator, target, name, value));
    }

    private void runCommand(ServerCommands.Command command) throws IOException {
      applyToEach(target -> serverCommands.runCommand(command, target));
    }

    private void applyToEach(IOFunction<ManagedProcess, Effect> operation) throws IOException {
      for (ManagedProcess target : targets) {
        applied.addEffect(operation.apply(target));
      }
    }

    private void applyLinkRule(
        LinkRule.Kind kind, Direction direction, Duration delay, int bandwidth, double lossShare)
        throws IOException {
      applied.addEffect(
          new ProcessLiveness(
              findLocal(Stream.concat(bound.targets().stream(), bound.peers().stream()))));
      LinkRule effect = new LinkRule("", Set.of(), Set.of(), kind, delay, bandwidth, lossShare);
      links.applyRules(bound, LinkFaults.createRules(bound, direction, effect), applied);
    }

    private void awaitShutdown() throws IOException {
      Polling.waitUntil(
          READY_TIMEOUT,
          () ->
              targets.stream()
                  .flatMap(target -> target.findRunning().stream())
                  .noneMatch(shuttingDown::contains));
    }

    private List<ManagedProcess> findLocal(Stream<String> names) {
      return names.map(processes::get).filter(Objects::nonNull).toList();
    }
  }

  /** A native server is stopped during the copy, which then equals its files after a crash. */
  private boolean takeSnapshot(ManagedProcess target) throws IOException {
    if (!target.isNative()) {
      return DiskContents.takeSnapshot(target);
    }
    AppliedStep stop = new AppliedStep(target.getName());
    try {
      signalProcesses(Signal.STOP, List.of(target), false, running -> {}, stop::addEffect);
      DiskSupport.of(nodeLauncher)
          .takeSnapshot(target.getConfiguration(), target.getFiles().getSnapshotDirectory());
    } finally {
      stop.revertEffects();
    }
    return true;
  }

  /** {@code effectListener} is also called after a failure, which may have stopped some targets. */
  private void signalProcesses(
      Signal signal,
      List<ManagedProcess> targets,
      boolean autoRestart,
      Consumer<List<Incarnation>> beforeSignal,
      IOConsumer<Effect> effectListener)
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
    if (signal == Signal.CONT) {
      running.forEach(incarnation -> continuationCounts.merge(incarnation, 1, Integer::sum));
    }
    Effect effect = createSignalEffect(signal, runningByName);
    try {
      Incarnation.sendSignal(signal, running, () -> beforeSignal.accept(running));
      if (signal == Signal.KILL) {
        runningByName.keySet().forEach(links::startDiscard);
      } else if (signal == Signal.TERM) {
        shuttingDown.addAll(running);
      }
    } finally {
      effectListener.accept(effect);
    }
  }

  private Effect createSignalEffect(Signal signal, Map<String, Incarnation> runningByName) {
    Map<Incarnation, Integer> countsAtSignal = Map.copyOf(continuationCounts);
    return new Effect() {
      @Override
      public List<StepEffect> countAffected() {
        return countEachOnce(runningByName.keySet());
      }

      @Override
      public void revertEffect() throws IOException {
        if (signal == Signal.STOP) {
          Incarnation.revertStop(
              runningByName.values().stream()
                  .filter(
                      incarnation ->
                          Objects.equals(
                              countsAtSignal.get(incarnation), continuationCounts.get(incarnation)))
                  .toList());
        }
      }
    };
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
    return diskFaults.computeIfAbsent(target, DiskFaults::new);
  }

  private static List<StepEffect> countEachOnce(Set<String> targets) {
    return targets.stream().sorted().map(target -> StepEffect.ofProcess(target, 1)).toList();
  }
}
