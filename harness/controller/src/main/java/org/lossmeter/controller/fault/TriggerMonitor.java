package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.cluster.RoleMonitor;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Trigger;

/** Waits for the triggers of one fault's steps. It sees only what clients and probes see. */
final class TriggerMonitor {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(10);

  private final TrialContext context;
  private final RoleMonitor monitor;
  private final String firstPrimary;
  private final long creationMillis;

  /** A promotion until this time fires no trigger: it preceded the failure, or has fired one. */
  private long originMillis;

  private List<String> restartedNodes = List.of();
  private @Nullable Position rejoinPosition;
  private CompletableFuture<Void> probe = Futures.createCompleted();

  TriggerMonitor(TrialContext context, String firstPrimary) {
    this.context = context;
    this.monitor = context.monitor();
    this.firstPrimary = firstPrimary;
    this.creationMillis = context.clock().getMillis();
    this.originMillis = creationMillis;
  }

  static boolean hasRoleTrigger(FaultStep step) {
    return step.trigger() != null && step.trigger() != Trigger.ACK;
  }

  /** Returns the node that holds the role, even if it has failed since. */
  String getCurrentPrimary() {
    return monitor
        .getTimeline(creationMillis)
        .findCurrentPrimary()
        .map(RoleObservation::node)
        .orElse(firstPrimary);
  }

  /**
   * Returns the predecessor of the current primary, or nothing before this fault's first promotion.
   */
  List<String> listFormerPrimary() {
    return monitor.getTimeline(creationMillis).findFormerPrimary().stream().toList();
  }

  void recordInjection(BoundStep bound, long startMillis) {
    FaultStep step = bound.step();
    if (step.action() == Action.RESTART) {
      restartedNodes =
          bound.targets().stream().filter(monitor.getHistory().listNodes()::contains).toList();
    } else if (step.canCauseFailure() && !hasRoleTrigger(step)) {
      originMillis = startMillis;
    }
  }

  /**
   * Waits for the trigger of {@code step} and then for its offset. Returns false if {@code timeout}
   * passes first.
   */
  CompletableFuture<Boolean> awaitTrigger(FaultStep step, Duration timeout) {
    rejoinPosition = null;
    CompletableFuture<Boolean> event =
        switch (Objects.requireNonNull(step.trigger())) {
          case ACK ->
              context
                  .timers()
                  .awaitReply(context.workers().awaitAck(getCurrentPrimary()), timeout)
                  .handle((unused, failure) -> failure == null);
          case ELECTION ->
              probeUntil(
                  timeout,
                  () ->
                      monitor.isElectionUnderWay()
                          || monitor.findElectedPrimary(originMillis).isPresent());
          case PROMOTION -> probeUntil(timeout, this::consumePromotion);
          case REJOIN -> probeUntil(timeout, () -> !listRejoinedNodes().isEmpty());
          case CAUGHT_UP -> probeUntil(timeout, this::hasCaughtUp);
        };
    Duration offset = step.offset();
    return event.thenCompose(
        fired ->
            fired && offset != null
                ? context.timers().awaitDelay(offset).thenApply(unused -> true)
                : CompletableFuture.completedFuture(fired));
  }

  private CompletableFuture<Boolean> probeUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineMillis = context.clock().getMillis() + timeout.toMillis();
    CompletableFuture<Void> fired = new CompletableFuture<>();
    return context
        .timers()
        .repeatUntil(
            PROBE_INTERVAL,
            () -> {
              if (condition.getAsBoolean()) {
                fired.complete(null);
              } else if (probe.isDone()) {
                probe = monitor.probeReachableNodes();
              }
              return CompletableFuture.completedFuture(
                  fired.isDone() || context.clock().getMillis() >= deadlineMillis);
            })
        .thenApply(unused -> fired.isDone());
  }

  private boolean consumePromotion() {
    Optional<RoleObservation> promotion = monitor.findElectedPrimary(originMillis);
    promotion.ifPresent(observation -> originMillis = observation.millis());
    return promotion.isPresent();
  }

  private boolean hasCaughtUp() {
    List<NodeStatus> rejoined = listRejoinedNodes();
    if (rejoined.isEmpty()) {
      return false;
    }
    if (rejoinPosition == null) {
      String primary = getCurrentPrimary();
      rejoinPosition =
          monitor.listStatuses().stream()
              .filter(status -> status.node().equals(primary))
              .map(NodeStatus::received)
              .findFirst()
              .orElse(null);
    }
    Position target = rejoinPosition;
    return target != null
        && rejoined.stream()
            .allMatch(
                status -> !status.diskUnverified() && status.received().compareTo(target) >= 0);
  }

  /** Returns no status until every returning node follows the current primary. */
  private List<NodeStatus> listRejoinedNodes() {
    String primary = getCurrentPrimary();
    List<String> returning =
        restartedNodes.isEmpty()
            ? listFormerPrimary()
            : restartedNodes.stream().filter(node -> !node.equals(primary)).toList();
    List<NodeStatus> rejoined =
        monitor.listStatuses().stream()
            .filter(
                status -> returning.contains(status.node()) && primary.equals(status.upstream()))
            .toList();
    return rejoined.size() == returning.size() ? rejoined : List.of();
  }
}
