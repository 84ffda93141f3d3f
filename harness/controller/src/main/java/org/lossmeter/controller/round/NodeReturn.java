package org.lossmeter.controller.round;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.fault.FaultRun;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.ProcessActions;

/**
 * Refusing to promote can be a failover tool's safe choice. If a fault that accepts a recovery has
 * left no primary at {@code failover.deadline}, one more step restarts the nodes that it killed.
 */
record NodeReturn(TrialContext context, RoundPlan plan) {
  private static final String STEP_NAME = "restart-dead-nodes";

  record DeadNodes(List<String> names) {}

  /** Returns whether an earlier controller began the step. */
  boolean hasBegun() {
    return context.log().findRecovered(getNodesKey()).isPresent();
  }

  /** Requires that {@code failover.deadline} has passed. */
  boolean isDue() {
    return !context.plan().settings().fault().requiresFailover()
        && context.monitor().listPrimaries().isEmpty();
  }

  /**
   * Returns whether the nodes also return to a settled primary that acknowledges no write. A tool
   * may promote a node that no running replica can follow. A deposed primary that restarted
   * writable would lose writes that the fault did not.
   */
  boolean isDueWithoutAck() {
    TrialSettings settings = context.plan().settings();
    return !settings.fault().requiresFailover()
        && settings.database().resolveType().restartsAsReplica(settings);
  }

  /** Returns {@code round} with the step, once the restarted nodes have recovered. */
  CompletableFuture<RoundObservation> restartDeadNodes(RoundObservation round) {
    return context
        .log()
        .computeOnce(getNodesKey(), () -> findDeadNodes(round))
        .thenCompose(
            dead ->
                dead.names().isEmpty()
                    ? CompletableFuture.completedFuture(round)
                    : runStep(createRun(dead.names()), round));
  }

  private CompletableFuture<DeadNodes> findDeadNodes(RoundObservation round) {
    List<String> targets =
        context.monitor().getHistory().listNodes().stream()
            .filter(node -> round.steps().stream().anyMatch(step -> step.targets().contains(node)))
            .toList();
    return context
        .processMonitor()
        .pollProcesses(targets)
        .thenApply(statuses -> statuses.stream().filter(status -> !status.running()))
        .thenApply(dead -> new DeadNodes(dead.map(ProcessStatus::name).toList()));
  }

  private FaultRun createRun(List<String> nodes) {
    FaultStep restart =
        new FaultStep(
            new ProcessActions.Restart(),
            STEP_NAME,
            nodes,
            List.of(),
            null,
            null,
            null,
            null,
            null);
    String marker = Marker.qualifyStep(plan.number(), STEP_NAME);
    return new FaultRun(
        context,
        plan.getIdPrefix() + "return/",
        RoundDraw.ofSteps(context.plan().settings(), List.of(restart)),
        plan.primary(),
        (step, injection) ->
            context
                .workers()
                .injectBetweenMarkers(marker, /* timed= */ false, unused -> injection.get()));
  }

  private CompletableFuture<RoundObservation> runStep(FaultRun run, RoundObservation round) {
    run.recoverSteps();
    return (run.hasBegun() ? run.abandonSteps() : run.runRemainingSteps())
        .thenCompose(unused -> context.machines().repeatIfInterrupted(run::awaitRecoveries))
        .handle((unused, failure) -> failure == null && round.effectsEndMillis() != null)
        .thenCompose(
            ended ->
                run.collectObservations()
                    .thenApply(
                        steps ->
                            round.withFurtherSteps(
                                steps, ended ? Long.valueOf(context.clock().getMillis()) : null)));
  }

  private LogKey<DeadNodes> getNodesKey() {
    return plan.createKey("dead-nodes", DeadNodes.class);
  }
}
