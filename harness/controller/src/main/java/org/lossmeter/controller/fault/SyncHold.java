package org.lossmeter.controller.fault;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Trigger;
import org.lossmeter.settings.action.DiskActions;

/**
 * Keeps delayed fsyncs pending from the ack that triggers a {@link SynchronizedCut} until that cut,
 * whose lead would otherwise outlast them.
 */
final class SyncHold {
  private final StepInjector injector;
  private final List<BoundStep> stalls;

  /**
   * A hold can stop the acks, so a survivor, or a replica whose disk is not delayed, would catch up
   * during it. Such a {@code cut} gets none.
   */
  SyncHold(TrialContext context, BoundStep cut, List<BoundStep> activeSteps, String primary) {
    injector = new StepInjector(context);
    List<String> nodes =
        context.plan().getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
    List<BoundStep> delays =
        activeSteps.stream().filter(bound -> bound.step().action() == Action.DISK_DELAY).toList();
    boolean allReplicasDelayed =
        nodes.stream()
            .filter(node -> !node.equals(primary))
            .allMatch(node -> delays.stream().anyMatch(delay -> delay.targets().contains(node)));
    stalls =
        cut.step().trigger() == Trigger.ACK
                && cut.targets().containsAll(nodes)
                && allReplicasDelayed
            ? delays.stream().map(SyncHold::bindStall).toList()
            : List.of();
  }

  /** The ID extends that of {@code delay}, so whatever reverts the delay also reverts the stall. */
  private static BoundStep bindStall(BoundStep delay) {
    return new BoundStep(
        delay.id() + "hold", FaultStep.of(new DiskActions.Stall()), delay.targets(), List.of());
  }

  CompletableFuture<Void> holdSyncs() {
    return Futures.awaitAll(stalls.stream().map(injector::sendStep));
  }

  /** Call it once the targets have no power, so that no held fsync completes. */
  CompletableFuture<Void> releaseSyncs() {
    return Futures.awaitAll(stalls.stream().map(injector::revertStep));
  }
}
