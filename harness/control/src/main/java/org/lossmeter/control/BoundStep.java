package org.lossmeter.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.action.LinkActions;

/**
 * A fault step whose targets and peers are process names. {@code id} is unique in the attempt.
 *
 * @param durationStart the promotion from which the agent counts the step's duration; null unless
 *     {@link #stopsControllerUntilPromotion}
 * @param highestTerm for a {@code promote} step, a term that is at least any that a node has
 *     reported or an earlier step has assigned
 * @param removesPower whether this SIGSTOP is the instant of a power cut, which also ends the
 *     targets' syncs and traffic
 * @param cutNanosByTarget that instant on the {@link PowerClock} of each target's machine; empty
 *     for a cut on arrival
 */
public record BoundStep(
    String id,
    FaultStep step,
    List<String> targets,
    List<String> peers,
    @Nullable PromotionCondition durationStart,
    long highestTerm,
    boolean removesPower,
    Map<String, Long> cutNanosByTarget) {
  /** Limits each part of a power cut that {@link #followsPowerRemoval}. */
  public static final Duration CUT_COMPLETION_TIMEOUT = Duration.ofSeconds(30);

  private static final String SILENCE_ID_PREFIX = "power/";

  public BoundStep(String id, FaultStep step, List<String> targets, List<String> peers) {
    this(id, step, targets, peers, null, 0, false, Map.of());
  }

  /** Returns the part of a power cut that stalls the links of {@code target} until its restart. */
  public static BoundStep bindSilence(String target, List<String> peers) {
    return new BoundStep(
        formatSilenceId(target),
        FaultStep.of(new LinkActions.Stall(Direction.BOTH)),
        List.of(target),
        peers);
  }

  public static String formatSilenceId(String target) {
    return SILENCE_ID_PREFIX + target + "/";
  }

  /** The targets of such a part are stopped and without power, so its duration changes no count. */
  public boolean followsPowerRemoval() {
    return step.action() == Action.POWER_CUT || id.startsWith(SILENCE_ID_PREFIX);
  }

  public BoundStep withDurationStart(PromotionCondition promotion) {
    return new BoundStep(
        id, step, targets, peers, promotion, highestTerm, removesPower, cutNanosByTarget);
  }

  public BoundStep withHighestTerm(long term) {
    return new BoundStep(
        id, step, targets, peers, durationStart, term, removesPower, cutNanosByTarget);
  }

  public BoundStep withPowerRemoval(Map<String, Long> cutNanos) {
    return new BoundStep(id, step, targets, peers, durationStart, highestTerm, true, cutNanos);
  }

  /**
   * Returns a term for the promotion of {@code target} that no other target gets. It raises only
   * the step of {@link org.lossmeter.common.Terms}, so that every later election outranks it.
   */
  public long computePromotionTerm(String target) {
    return computePromotionTerm(highestTerm, targets, target);
  }

  public static long computePromotionTerm(long highestTerm, List<String> targets, String target) {
    return highestTerm + 1 + targets.indexOf(target);
  }

  public boolean stopsControllerUntilPromotion() {
    return step.durationFrom() != null
        && step.action() == Action.SIGNAL
        && targets.contains(Role.CONTROLLER.getLabel());
  }

  /** Returns when the agent ends the effect at the latest, or null if only the controller does. */
  public @Nullable Duration findAgentTimeout(Duration failoverDeadline) {
    Duration duration = step.duration();
    if (duration == null || step.durationFrom() == null) {
      return duration;
    }
    return stopsControllerUntilPromotion() ? failoverDeadline.plus(duration) : null;
  }
}
