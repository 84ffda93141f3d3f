package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.ProcessActions;

/**
 * Suspends the targets of a power cut so that a real replica is left in an fsync. A disk stall
 * takes time, in which the load continues and no survivor may catch up: an idle cluster would sync
 * and replicate the writes that an instant cut loses. See
 * journal/bug-power-cut-keeps-submitted-writes.md.
 */
final class PowerCutStall {
  /** The time in which a replica can confirm a write whose fsync a power cut then interrupts. */
  private static final Duration FINAL_SYNC_DURATION = Duration.ofMillis(100);

  private static final FaultStep STOP =
      FaultStep.of(new ProcessActions.SendSignal(Signal.STOP, true));
  private static final FaultStep DISK_STALL = FaultStep.of(new DiskActions.Stall());

  private final TrialContext context;
  private final TrialSettings settings;
  private final BiFunction<FaultStep, List<String>, CompletableFuture<Void>> partInjector;
  private final List<String> targets;
  private final List<String> targetPrimaries;
  private final List<String> targetReplicas;
  private final List<String> survivors;

  /** {@code partInjector} applies a part of the step to the given processes. */
  PowerCutStall(
      TrialContext context,
      List<String> targets,
      BiFunction<FaultStep, List<String>, CompletableFuture<Void>> partInjector) {
    this.context = context;
    this.settings = context.plan().settings();
    this.partInjector = partInjector;
    this.targets = targets;
    List<String> replicas = listReplicas(context);
    this.targetPrimaries =
        targets.stream()
            .filter(target -> context.plan().getProcess(target).role() == Role.DATABASE)
            .filter(node -> !replicas.contains(node))
            .toList();
    this.targetReplicas = replicas.stream().filter(targets::contains).toList();
    this.survivors = replicas.stream().filter(node -> !targets.contains(node)).toList();
  }

  CompletableFuture<Void> suspendTargets() {
    return needsStall() ? stallAndStop() : partInjector.apply(STOP, targets);
  }

  /** A stall adds to the lag of an async replica or a survivor, and thus to the loss. */
  private boolean needsStall() {
    return settings.database().resolveType().needsStallBeforePowerCut()
        && settings.replication().mode() != ReplicationMode.ASYNC
        && !targetReplicas.isEmpty()
        && (targetPrimaries.isEmpty()
            || settings.replication().ackPoint() == AckPoint.RECEIVE
            || context.monitor().listStatuses().stream()
                .noneMatch(status -> survivors.contains(status.node())));
  }

  /** A stalled primary would stop acknowledging, so only the replicas' disks are stalled. */
  private CompletableFuture<Void> stallAndStop() {
    return Futures.runSequence(
        () ->
            survivors.isEmpty()
                ? Futures.createCompleted()
                : new StepInjector(context).silenceLinks(targetPrimaries, survivors),
        // An agent stalls the targets of one part in turn, so the first would fall behind.
        () ->
            Futures.awaitAll(
                targetReplicas.stream().map(node -> partInjector.apply(DISK_STALL, List.of(node)))),
        () -> context.timers().awaitDelay(FINAL_SYNC_DURATION),
        // SIGSTOP does not stop the other threads of a process whose main thread waits for its
        // disk.
        this::stopOtherTargets);
  }

  private CompletableFuture<Void> stopOtherTargets() {
    return partInjector.apply(
        STOP, targets.stream().filter(name -> !targetReplicas.contains(name)).toList());
  }

  /** Includes the nodes whose role is unknown. */
  private static List<String> listReplicas(TrialContext context) {
    List<String> replicas = new ArrayList<>();
    context.plan().getProcesses(Role.DATABASE).forEach(node -> replicas.add(node.name()));
    context.monitor().listStatuses().stream()
        .filter(NodeStatus::primary)
        .forEach(primary -> replicas.remove(primary.node()));
    context
        .monitor()
        .getHistory()
        .findLastPrimary(context.clock().getMillis())
        .ifPresent(primary -> replicas.remove(primary.node()));
    return replicas;
  }
}
