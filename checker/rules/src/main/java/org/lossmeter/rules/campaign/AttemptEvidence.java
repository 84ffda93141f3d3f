package org.lossmeter.rules.campaign;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.FailoverRules;
import org.lossmeter.rules.trial.RoleHistory;

/**
 * The facts, besides its verdict and counts, that a campaign takes from an attempt's recording.
 *
 * @param legacyFormat whether the recording has format 1, which holds no observations
 * @param faultBegan false only if the recording shows that no fault step began
 * @param stoppedByHarness whether there is positive evidence that the harness ended the attempt
 * @param interrupted whether that evidence is the coordinator's cancellation or exit
 * @param recovery whether the fault ended with its original primary in that role again
 * @param measuredRate the writes per second that {@code load.rate: auto} chose
 * @param unsentWrites scheduled writes that the harness missed at any time, or that the database
 *     did not accept before the fault
 * @param servers null if the servers were not observed
 */
public record AttemptEvidence(
    boolean legacyFormat,
    long seed,
    boolean faultBegan,
    boolean stoppedByHarness,
    boolean interrupted,
    boolean recovery,
    @Nullable Long measuredRate,
    long scheduledWrites,
    long unsentWrites,
    @Nullable ServerSummary servers) {
  /** The evidence of a damaged recording, whose fault may have begun. */
  public static final AttemptEvidence NONE =
      new AttemptEvidence(false, 0, true, false, false, false, null, 0, 0, null);

  public static AttemptEvidence of(
      TrialRecord trial, List<Reason> reasons, @Nullable Long measuredRate) {
    Optional<Invalidity> invalidity = Optional.ofNullable(trial.invalidity());
    Optional<Observations> observed = Optional.ofNullable(trial.observations());
    Invalidity.Cause cause = invalidity.map(Invalidity::cause).orElse(null);
    // An invalid attempt's observations may be incomplete, so they only show that a fault began.
    boolean beforeFault = invalidity.map(Invalidity::beforeFault).orElse(observed.isPresent());
    LoadObservation load = observed.map(Observations::totalLoad).orElse(LoadObservation.ZERO);
    return new AttemptEvidence(
        trial.hasFormat1(),
        trial.seed(),
        !beforeFault || observed.filter(Observations::hasFaultBegun).isPresent(),
        cause == Invalidity.Cause.INTERRUPTED
            || cause == Invalidity.Cause.AGENT_LOST
            || reasons.contains(Reason.LEDGER_MAJORITY_LOST),
        cause == Invalidity.Cause.INTERRUPTED,
        observed.filter(AttemptEvidence::endsInRecovery).isPresent(),
        measuredRate,
        load.scheduled(),
        load.countDropped()
            + observed
                .flatMap(all -> all.rounds().stream().findFirst())
                .map(RoundObservation::faultStart)
                .orElse(load)
                .skipped(),
        observed
            .map(Observations::servers)
            .filter(servers -> !servers.isEmpty())
            .map(ServerSummary::of)
            .orElse(null));
  }

  private static boolean endsInRecovery(Observations observed) {
    RoleHistory history = new RoleHistory(observed.roles());
    return observed.rounds().stream().anyMatch(round -> FailoverRules.isRecovery(round, history));
  }
}
