package org.lossmeter.settings.action;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.FaultStep;

/** The controller's operations for one step. Each fails unless it is confirmed. */
public interface StepDriver {
  FaultStep getStep();

  /** Adds {@code remark} to the step's observation. */
  void setRemark(String remark);

  /** Has the agents of the targets and peers run {@link FaultAction#applyOn}. */
  CompletableFuture<Void> applyOnAgents();

  /**
   * Applies {@code part} to the targets other than the controller. Its effect ends with the step's.
   */
  CompletableFuture<Void> applyPart(FaultStep part);

  /**
   * The instant of a power cut: the targets' syncs and traffic end, and their processes stop. It
   * lasts until {@link #applyOnAgents} kills them, or until the step's effect ends.
   */
  CompletableFuture<Void> removePower();

  /** Stalls the links of each target that stays down, until {@link #restoreLinks}. */
  CompletableFuture<Void> silenceLinks(boolean autoRestart);

  CompletableFuture<Void> restoreLinks();

  /** Drops the bytes from the targets that link faults hold. */
  CompletableFuture<Void> discardHeldBytes();

  /**
   * Like {@link #discardHeldBytes}, without each target's own agent, which discards as it kills.
   */
  CompletableFuture<Void> discardRemoteBytes();

  CompletableFuture<Void> stallAppliers();

  CompletableFuture<Void> startBurst(int factor);

  CompletableFuture<Void> requestSwitchover();

  /** Runs {@code hook} or, if it is null, waits for an operator's confirmation. */
  CompletableFuture<Void> runExternalStep(@Nullable String hook);

  /** Runs the hook of the step's {@link HookedAction}. */
  CompletableFuture<Void> runActionHook();

  CompletableFuture<Void> awaitDelay(Duration delay);

  /** Waits for the step's {@code duration} at most, and sets the result as the remark. */
  CompletableFuture<Void> awaitPromotion();

  /** Ends the effects of the earlier steps. */
  CompletableFuture<Void> liftEffects();
}
