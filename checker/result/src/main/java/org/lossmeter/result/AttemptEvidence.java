package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;

/**
 * The facts, besides its verdict and counts, that a campaign takes from an attempt's recording.
 *
 * @param legacyFormat whether the recording was imported from formats 1 to 7
 * @param faultBegan false only if the recording shows that no fault step began
 * @param stoppedByHarness whether there is positive evidence that the harness ended the attempt
 * @param interrupted whether the coordinator's cancellation or exit ended the attempt early
 * @param roundLoss see {@link TrialResult#roundLoss()}
 * @param roundLogOnlyAcks acknowledged writes that the rounds of an invalid attempt found only in a
 *     log
 * @param measuredRate the writes per second that {@code load.rate: auto} chose
 * @param unsentWrites scheduled writes that the harness missed at any time, or that the database
 *     did not accept before the fault
 * @param servers null if the servers were not observed
 * @param serversChanged whether a node later reported another version or settings than at set-up
 * @param finishedPart null unless the harness ended the attempt after a round that it keeps
 * @param continuation null unless the attempt runs the remaining rounds of an earlier one
 * @param onlyApplicationLoss whether all writes within the loss bounds are those of {@code
 *     load.application}
 */
@RecordBuilder
public record AttemptEvidence(
    boolean legacyFormat,
    long seed,
    boolean faultBegan,
    boolean stoppedByHarness,
    boolean interrupted,
    RoundTally rounds,
    @Nullable LossBounds roundLoss,
    long roundLogOnlyAcks,
    @Nullable Long measuredRate,
    long scheduledWrites,
    long unsentWrites,
    @Nullable ServerSummary servers,
    boolean serversChanged,
    @Nullable FinishedPart finishedPart,
    @Nullable Continuation continuation,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean onlyApplicationLoss)
    implements AttemptEvidenceBuilder.With {
  /** The evidence of a damaged recording, whose fault may have begun. */
  public static final AttemptEvidence NONE =
      new AttemptEvidence(
          false,
          0,
          true,
          false,
          false,
          RoundTally.NONE,
          null,
          0,
          null,
          0,
          0,
          null,
          false,
          null,
          null,
          false);

  /** Combines the rules' conclusions with the plain facts of {@code result}. */
  public static AttemptEvidence of(
      TrialResult result,
      boolean faultBegan,
      boolean stoppedByHarness,
      RoundTally rounds,
      @Nullable Long measuredRate) {
    TrialRecord trial = Objects.requireNonNull(result.trial());
    Observations observed = Objects.requireNonNullElse(trial.observations(), Observations.NONE);
    LoadObservation load = selectLoad(observed, trial.invalidity());
    return new AttemptEvidence(
        /* legacyFormat= */ false,
        trial.seed(),
        faultBegan,
        stoppedByHarness,
        observed.interrupted()
            || (trial.invalidity() != null
                && trial.invalidity().cause() == Invalidity.Cause.INTERRUPTED),
        rounds,
        result.roundLoss(),
        result.roundFindings().stream().mapToLong(RoundFindings::acknowledgedLogOnly).sum(),
        measuredRate,
        load.scheduled(),
        load.countDropped()
            + Math.min(
                load.skipped(),
                observed.rounds().stream()
                    .findFirst()
                    .map(RoundObservation::faultStart)
                    .orElse(load)
                    .skipped()),
        observed.servers().isEmpty() ? null : ServerSummary.of(observed.servers()),
        !observed.listChangedServers().isEmpty(),
        /* finishedPart= */ null,
        Continuation.parseLabels(trial.labels()),
        hasOnlyApplicationLoss(result));
  }

  /** The workers' counters may end with a failed machine, so only those before it are used. */
  private static LoadObservation selectLoad(
      Observations observed, @Nullable Invalidity invalidity) {
    if (invalidity == null || invalidity.cause() != Invalidity.Cause.AGENT_LOST) {
      return observed.totalLoad();
    }
    LoadObservation load = LoadObservation.ZERO;
    for (int number = 1; number <= observed.rounds().size(); number++) {
      RoundObservation round = observed.getRound(number);
      LoadObservation end = round.end();
      if (end != null && round.read() != null && !invalidity.hasDisturbedRound(number)) {
        load = end;
      }
    }
    return load;
  }

  private static boolean hasOnlyApplicationLoss(TrialResult result) {
    Counts counts = result.application() == null ? null : result.application().counts();
    long upperBound = result.lossBounds() == null ? 0 : result.lossBounds().upper();
    return counts != null
        && upperBound > 0
        && upperBound == counts.lost() + counts.uncoveredAbsent()
        && result.anomalies().isEmpty();
  }

  /** Returns the link that a continuation of this attempt has. */
  public Continuation describeOrigin() {
    return continuation == null ? new Continuation(seed, rounds.planned()) : continuation;
  }
}
