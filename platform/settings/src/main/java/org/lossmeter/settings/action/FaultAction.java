package org.lossmeter.settings.action;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.fact.ActionProperties;

/**
 * What a step does. Each action is a record of its own fields that also owns their validation, its
 * injection and its evidence. {@link Action} gives it a name.
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public interface FaultAction {
  /** Returns the facts from which the checker decides whether a step took effect. */
  ActionProperties describeProperties();

  /** Runs in the controller. */
  default CompletableFuture<Void> injectFault(StepDriver driver) {
    return driver.applyOnAgents();
  }

  /** Runs in each agent that {@link StepDriver#applyOnAgents} calls. */
  default void applyOn(FaultHost host) throws IOException {
    throw new IOException("an agent does not apply the action " + this);
  }

  /** Throws a usage error if the step cannot take effect in its trial. */
  default void validateStep(StepCheck check) {}

  default boolean hasTargets() {
    return true;
  }

  /** Returns whether the effect lasts until the step's {@code duration} has passed, or a heal. */
  default boolean hasLastingEffect() {
    return false;
  }

  /** Returns whether no earlier SIGSTOP of the targets outlasts the step. */
  default boolean endsPause() {
    return false;
  }

  /** Returns whether the injection waits for a server or an operator, which may take minutes. */
  default boolean mayBlock() {
    return false;
  }
}
