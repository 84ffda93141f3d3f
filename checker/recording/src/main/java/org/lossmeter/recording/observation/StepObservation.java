package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties;

/**
 * One step of a fault.
 *
 * @param action the action's name in the settings; no rule reads it
 * @param startMillis a time before the injection began
 * @param endMillis when the step's effect had ended; null if that was not observed
 * @param detail the error of a failed step, or else a remark that may be empty
 * @param failure why the step was not confirmed; null if it was, or is still running
 * @param cutSkew null unless the step cut the power of several machines
 */
public record StepObservation(
    String name,
    String action,
    List<String> targets,
    List<String> peers,
    long startMillis,
    @Nullable Long endMillis,
    Status status,
    String detail,
    List<StepEffect> effects,
    ActionProperties properties,
    @Nullable Failure failure,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CutSkew cutSkew) {
  /** What the controller observed instead of a step's confirmation. */
  public enum Failure {
    /** An agent answered neither the step nor a request for its uptime in time. */
    @JsonProperty("agent_stalled")
    AGENT_STALLED,
    /** The step exceeded its timeout, and no agent was seen to stall. */
    @JsonProperty("timed_out")
    TIMED_OUT,
    /** An agent, hook or server returned an error. */
    @JsonProperty("error")
    ERROR,
    /** The step's trigger did not fire within {@code failover.deadline}. */
    @JsonProperty("trigger_missed")
    TRIGGER_MISSED,
    @JsonProperty("controller_replaced")
    CONTROLLER_REPLACED
  }

  public enum Status {
    /** The agents, hook or operator reported that they applied the step. This is no effect. */
    @JsonProperty("applied")
    APPLIED,
    /** The step failed or its result is unknown. It may have had an effect. */
    @JsonProperty("unconfirmed")
    UNCONFIRMED,
    /**
     * An agent could not apply the step, for a reason outside the system under test. It may have
     * had an effect.
     */
    @JsonProperty("failed")
    FAILED,
    /** The step's {@code unless} condition held. */
    @JsonProperty("skipped")
    SKIPPED
  }

  public StepObservation {
    Objects.requireNonNull(name, "name");
    Objects.requireNonNull(action, "action");
    Objects.requireNonNull(status, "status");
    Objects.requireNonNull(detail, "detail");
    targets = List.copyOf(targets);
    peers = List.copyOf(peers);
    effects = List.copyOf(effects);
    Objects.requireNonNull(properties, "properties");
  }

  /** Creates a step without a {@link Failure} or a {@link CutSkew}. */
  public StepObservation(
      String name,
      String action,
      List<String> targets,
      List<String> peers,
      long startMillis,
      @Nullable Long endMillis,
      Status status,
      String detail,
      List<StepEffect> effects,
      ActionProperties properties) {
    this(
        name,
        action,
        targets,
        peers,
        startMillis,
        endMillis,
        status,
        detail,
        effects,
        properties,
        null,
        null);
  }

  public boolean hasImpact(ActionProperties.Impact... impacts) {
    return !wasSkipped() && List.of(impacts).contains(properties.impact());
  }

  /** Returns whether the step's effect was not seen to end by {@code millis}. */
  public boolean lastsBeyond(long millis) {
    return endMillis == null || endMillis > millis;
  }

  /** Returns whether the step acts on the link between the two processes. */
  public boolean affectsLink(String first, String second) {
    return !wasSkipped()
        && properties.affectsLinks()
        && ((targets.contains(first) && peers.contains(second))
            || (targets.contains(second) && peers.contains(first)));
  }

  public boolean wasSkipped() {
    return status == Status.SKIPPED;
  }

  /** Returns the start of the first injected step after this one in {@code steps}. */
  public OptionalLong findNextInjectionMillis(List<StepObservation> steps) {
    return steps.stream()
        .skip(steps.indexOf(this) + 1L)
        .filter(StepObservation::injectsFault)
        .mapToLong(StepObservation::startMillis)
        .findFirst();
  }

  public boolean hasProcess(String process) {
    return targets.contains(process) || peers.contains(process);
  }

  /** Returns the sum of the effects on {@code target} and its links. */
  public long countEffects(String target) {
    return effects.stream()
        .filter(effect -> effect.target().equals(target))
        .mapToLong(StepEffect::count)
        .sum();
  }

  /** Returns the sum of the effects on the links of {@code target}. */
  public long countTraffic(String target) {
    return effects.stream()
        .filter(effect -> effect.target().equals(target) && effect.peer() != null)
        .mapToLong(StepEffect::count)
        .sum();
  }

  /** Returns whether the two processes had a connection under the step's rule. */
  public boolean hasConnection(String target, String peer) {
    return effects.stream()
        .anyMatch(effect -> effect.target().equals(target) && peer.equals(effect.peer()));
  }

  /** Returns whether {@code process} was reported as not running during a link step. */
  public boolean wasDown(String process) {
    return effects.contains(StepEffect.ofProcess(process, 0));
  }

  /** Returns whether {@code process} was reported as running during a link step. */
  public boolean wasUp(String process) {
    return effects.contains(StepEffect.ofProcess(process, 1));
  }

  public boolean mayCauseElection() {
    return injectsFault() && !hasImpact(ActionProperties.Impact.SLOWDOWN);
  }

  /** Returns false for a step that cannot disturb a running process. */
  public boolean injectsFault() {
    return !wasSkipped() && properties.injectsFault();
  }
}
