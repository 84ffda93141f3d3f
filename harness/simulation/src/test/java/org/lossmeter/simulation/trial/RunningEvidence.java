package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.Cuts;
import org.lossmeter.rules.trial.InvalidityRules;

/** Reduces a final recording to the evidence that the controller had while the load ran. */
final class RunningEvidence {
  private RunningEvidence() {}

  /** Removes the final read, and the writes after the last read under load. */
  static Recording selectEvidence(Recording recording) {
    Observations observed = recording.trial().observations();
    List<RoundObservation> rounds =
        observed.rounds().stream()
            .map(
                round ->
                    round.read() != null && round.read().name() == null
                        ? round.withRead(null)
                        : round)
            .toList();
    int slotCount = recording.trial().settings().at("/load/clients").asInt();
    List<IdentitySet> cuts =
        rounds.stream()
            .flatMap(
                round ->
                    Stream.concat(
                        round.intermediateReads().stream(), Stream.ofNullable(round.read())))
            .map(ReadObservation::name)
            .filter(Objects::nonNull)
            .flatMap(name -> Cuts.findCut(recording.indexMarkers().apply(name), slotCount).stream())
            .toList();
    // Without its outcome, a row from after its read's cut would be unexpected.
    IdentitySet returned =
        IdentitySet.unionAll(
            recording.reads().values().stream()
                .map(rows -> rows.state().valid().union(rows.log().valid()))
                .toList());
    return recording
        .withTrial(
            recording
                .trial()
                .withObservations(observed.withRounds(rounds))
                .withInvalidity(InvalidityRules.describeFailedRead("")))
        .withOutcomes(recording.outcomes().selectWrites(IdentitySet.unionAll(cuts).union(returned)))
        .withState(RowScan.empty())
        .withLog(RowScan.empty());
  }
}
