package org.lossmeter.rules.history;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.trial.FinalLoss;

/** Builds the recording of an attempt whose controller committed none, from its segments. */
public final class UncommittedHistory {
  private UncommittedHistory() {}

  /**
   * Returns an invalid recording with everything that {@code segments} observed.
   *
   * @param trial states the invalidity, and has no observations
   * @param events what the agents returned after the attempt's end
   */
  public static Recording createRecording(
      TrialRecord trial, List<Event> events, SegmentSource segments) {
    Invalidity invalidity = Objects.requireNonNull(trial.invalidity());
    Recording sealed = findGreatestFinalLoss(segments).orElse(null);
    if (sealed != null) {
      return sealed.withTrial(sealed.trial().withInvalidity(invalidity.withAfterFinalRead(true)));
    }
    int roundCount = segments.getIndex().countRounds();
    if (roundCount == 0) {
      return Recording.createInvalid(trial, events);
    }
    Recording joined = SegmentJoin.joinRounds(segments, 1, roundCount);
    return joined
        .withTrial(trial.withObservations(joined.trial().observations()))
        .withEvents(appendOtherEvents(joined.events(), events));
  }

  /** Each controller that takes over after the seal repeats the final read. */
  private static Optional<Recording> findGreatestFinalLoss(SegmentSource segments) {
    return segments.getIndex().listIds().stream()
        .filter(id -> id.kind() == SegmentId.Kind.SEALED)
        .map(segments::loadSegment)
        .max(Comparator.comparing(FinalLoss::of));
  }

  /** The two lists have different time origins, so an event's time does not identify it. */
  private static List<Event> appendOtherEvents(List<Event> recorded, List<Event> fetched) {
    Set<Event> known =
        recorded.stream().map(event -> event.withMillis(0)).collect(Collectors.toSet());
    return Stream.concat(
            recorded.stream(),
            fetched.stream().filter(event -> !known.contains(event.withMillis(0))))
        .toList();
  }
}
