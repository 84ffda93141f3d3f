package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.control.BoundStep;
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
 * takes time, in which the cluster must neither lose nor replicate more than at an instant cut. See
 * journal/bug-power-cut-keeps-submitted-writes.md.
 */
final class PowerCutStall {
  /** The time in which a replica can confirm a write whose fsync a power cut then interrupts. */
  private static final Duration FINAL_SYNC_DURATION = Duration.ofMillis(100);

  private static final int MAX_FINAL_WRITES = 4;

  /** Ends the limit on the load if the controller dies. */
  private static final Duration WRITE_LIMIT_TIMEOUT = Duration.ofSeconds(5);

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
  private final boolean primarySurvives;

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
    this.primarySurvives =
        replicas.size() + targetPrimaries.size()
            < context.plan().getProcesses(Role.DATABASE).size();
  }

  CompletableFuture<Void> suspendTargets(List<BoundStep> earlierSteps) {
    if (!needsStall()) {
      return partInjector.apply(STOP, targets);
    }
    // While the primary lives, a real power cut lets the survivors catch up too.
    return targetPrimaries.isEmpty() || survivors.isEmpty()
        ? stallAndStop(List.of())
        : new SurvivorLag(context, targetPrimaries, targetReplicas, earlierSteps)
            .filterLagging(survivors)
            .thenCompose(this::stallAndStop);
  }

  /** A stall can hide a survivor's small lag, so it then needs a confirmation to interrupt. */
  private boolean needsStall() {
    return settings.database().resolveType().needsStallBeforePowerCut()
        && !targetReplicas.isEmpty()
        && (targetPrimaries.isEmpty()
            || confirmsBeforeSync()
            || context.monitor().listStatuses().stream()
                .noneMatch(status -> survivors.contains(status.node())));
  }

  private boolean confirmsBeforeSync() {
    return settings.replication().mode() != ReplicationMode.ASYNC
        && settings.replication().ackPoint() == AckPoint.RECEIVE;
  }

  private boolean acknowledgesDuringStall() {
    return settings.replication().mode() == ReplicationMode.ASYNC
        || (confirmsBeforeSync() && settings.database().resolveType().receivesDuringSync());
  }

  /** A stalled primary would stop acknowledging, so only the replicas' disks are stalled. */
  private CompletableFuture<Void> stallAndStop(List<String> laggingSurvivors) {
    // SIGSTOP does not stop the other threads of a process whose main thread waits for its disk.
    List<String> others = targets.stream().filter(name -> !targetReplicas.contains(name)).toList();
    limitWrites(0, WRITE_LIMIT_TIMEOUT);
    return CompletableFuture.allOf(
            laggingSurvivors.isEmpty()
                ? Futures.createCompleted()
                : new StepInjector(context).silenceLinks(targetPrimaries, laggingSurvivors),
            // An agent stalls the targets of one part in turn, so the first would fall behind.
            Futures.awaitAll(
                targetReplicas.stream().map(node -> partInjector.apply(DISK_STALL, List.of(node)))))
        .thenCompose(unused -> sendFinalWrites())
        .thenCompose(unused -> partInjector.apply(STOP, others))
        .whenComplete((unused, failure) -> limitWrites(0, Duration.ZERO));
  }

  /** One ack suffices, but a write can go to a connection whose replies are stalled. */
  private CompletableFuture<Void> sendFinalWrites() {
    List<CompletableFuture<Void>> acks =
        targetPrimaries.stream().map(context.workers()::awaitAck).toList();
    return Futures.runInOrder(
        Collections.nCopies(MAX_FINAL_WRITES, FINAL_SYNC_DURATION.dividedBy(MAX_FINAL_WRITES)),
        interval -> {
          if (acks.stream().noneMatch(CompletableFuture::isDone)) {
            limitWrites(1, WRITE_LIMIT_TIMEOUT);
          }
          return context.timers().awaitDelay(interval);
        });
  }

  private void limitWrites(int writeCount, Duration duration) {
    if (!primarySurvives && acknowledgesDuringStall()) {
      context.workers().limitWrites(writeCount, duration);
    }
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
