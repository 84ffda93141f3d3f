package org.lossmeter.controller.round;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.controller.log.LargeValue;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.RoundDraw;

/**
 * What is known of a round so far.
 *
 * @param degraded whether the fault was withheld because the trial was not healthy
 * @param unplannedFaults the failures that were found before the fault
 * @param reads the reads under load, in order
 */
public record RoundReport(
    RoundObservation observation,
    boolean degraded,
    List<UnplannedFault> unplannedFaults,
    List<RoundRead> reads)
    implements LargeValue {
  /** A round that has not begun. */
  static final RoundReport NONE =
      new RoundReport(RoundObservation.NONE, false, List.of(), List.of());

  /** In a finished round, that is the read of the settled primary. */
  RoundRead getLastRead() {
    return reads.get(reads.size() - 1);
  }

  RoundReport withSettlement(
      RoundDraw draw, @Nullable LoadObservation promotion, List<RoundRead> intermediateReads) {
    RoundObservation settled =
        observation
            .with()
            .promotion(promotion)
            .end(null)
            .read(null)
            .draw(Json.getMapper().valueToTree(draw))
            .build();
    return withObservation(settled).withIntermediateReads(intermediateReads);
  }

  RoundReport withIntermediateReads(List<RoundRead> intermediateReads) {
    return new RoundReport(
        observation.withIntermediateReads(
            intermediateReads.stream().map(RoundRead::observation).toList()),
        degraded,
        unplannedFaults,
        intermediateReads);
  }

  RoundReport withRead(LoadObservation end, RoundRead read) {
    return new RoundReport(
        completeObservation(end, read.observation()),
        degraded,
        unplannedFaults,
        Stream.concat(reads.stream(), Stream.of(read)).toList());
  }

  RoundReport withBlockedReads(List<String> nodes) {
    return withObservation(observation.withBlockedReads(nodes));
  }

  RoundReport withRestore(List<RestoreObservation> restore) {
    return withObservation(observation.withRestore(restore));
  }

  RoundReport withObservation(RoundObservation newObservation) {
    return new RoundReport(newObservation, degraded, unplannedFaults, reads);
  }

  /** Has no effect on a round that has its own read. {@code read} is null if the read failed. */
  public RoundObservation completeObservation(LoadObservation end, @Nullable ReadObservation read) {
    return observation.read() != null ? observation : observation.withEnd(end).withRead(read);
  }
}
