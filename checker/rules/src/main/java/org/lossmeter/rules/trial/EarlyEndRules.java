package org.lossmeter.rules.trial;

import java.util.Objects;
import java.util.Optional;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/**
 * Attributes the failure that ended the rounds to the last of them, unless a step or a promotion
 * explains it. Neither a successful final read nor a failed machine does, because the controller
 * records only failures during which the machines answered.
 */
public record EarlyEndRules(Observations observed, RoundsFailure failure) {
  static Optional<EarlyEndRules> of(TrialRecord trial) {
    Observations observed = Objects.requireNonNullElse(trial.observations(), Observations.NONE);
    return Optional.ofNullable(observed.roundsFailure())
        .map(found -> new EarlyEndRules(observed, found));
  }

  /** {@code scanStarted} is whether any attempt of the read got the workers' checkpoints. */
  public static RoundsFailure.Kind classifyRead(Invalidity readFailure, boolean scanStarted) {
    if (readFailure.reason() != Reason.FINAL_READ_FAILED) {
      return RoundsFailure.Kind.NO_SINGLE_PRIMARY;
    }
    return scanStarted ? RoundsFailure.Kind.READ : RoundsFailure.Kind.CHECKPOINT;
  }

  void checkFailure(Reasons reasons) {
    findDeficiency()
        .ifPresent(
            deficiency ->
                reasons.add(deficiency, Objects.requireNonNullElse(observed.earlyEnd(), "")));
  }

  Optional<ReasonDetail> findDeficiency() {
    if (hasHarnessStepOnPath()) {
      return Optional.empty();
    }
    return switch (failure.kind()) {
      case CHECKPOINT -> Optional.empty();
      case READ -> Optional.of(ReasonDetail.ROUND_READ_FAILED);
      case NO_SINGLE_PRIMARY ->
          HarnessFailureRules.findFailedStep(getLastRound()).isPresent()
              ? Optional.empty()
              : Optional.of(ReasonDetail.ROUND_READ_FAILED);
      case RESTORE, REPLICATION ->
          hasPromotionAfterRead() ? Optional.empty() : Optional.of(ReasonDetail.RESTORE_FAILED);
    };
  }

  /** A planned harness fault can keep the controller from the database. */
  private boolean hasHarnessStepOnPath() {
    return observed.harnessSteps().stream()
        .filter(
            step ->
                step.startMillis() <= failure.endMillis()
                    && step.lastsBeyond(failure.startMillis()))
        .flatMap(step -> step.targets().stream())
        .anyMatch(target -> observed.topology().hasKind(target, ProcessKind.CONTROLLER));
  }

  /** A failover between rounds is an unplanned event, whose primary the final read verifies. */
  private boolean hasPromotionAfterRead() {
    return !new RoleHistory(observed.roles())
        .listPromotions(getLastRound().findEndMillis(), failure.endMillis())
        .isEmpty();
  }

  private RoundObservation getLastRound() {
    return observed.getRound(observed.rounds().size());
  }
}
