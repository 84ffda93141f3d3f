package org.lossmeter.rules.history;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.trial.FinalLoss;

/** Builds the recording of an attempt whose controller committed none, from its segments. */
public final class UncommittedHistory {
  private static final String COLLECTION_MILLIS = "millis_from_collection";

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
      // A machine that failed after the final read disturbed no round.
      Invalidity afterRead =
          invalidity
              .withAfterFinalRead(true)
              .withFirstDisturbedRound(null)
              .withDisturbedRounds(List.of());
      return sealed.withTrial(sealed.trial().withInvalidity(afterRead));
    }
    SegmentSource history = ProposedHistory.selectHistory(segments);
    int roundCount = history.getIndex().countRounds();
    if (roundCount == 0) {
      return Recording.createInvalid(trial, events);
    }
    Recording joined = SegmentJoin.joinRounds(history, 1, roundCount);
    Recording recording =
        joined
            .withTrial(trial.withObservations(joined.trial().observations()))
            .withEvents(appendOtherEvents(joined.events(), events));
    retractAnswers(recording);
    return recording;
  }

  /**
   * A segment cannot show that the application acknowledged one of its writes later. Once the
   * program has done so, any of its other answers may be wrong. A rejected write that a read found
   * stays an anomaly.
   */
  private static void retractAnswers(Recording recording) {
    if (recording.events().stream()
        .anyMatch(event -> event.details().containsKey(EventKinds.RETRACTION))) {
      Outcomes outcomes = recording.outcomes();
      IdentitySet anomalies =
          outcomes
              .getIdentities(Outcome.REJECTED)
              .intersect(
                  recording.unionRows(rows -> rows.state().valid().union(rows.log().valid())));
      outcomes.retractOutcomes(
          ClientSlots.of(recording.trial().settings())
              .selectApplicationWrites(outcomes.getIssued().subtract(anomalies)));
    }
  }

  /** Each controller that takes over after the seal repeats the final read. */
  private static Optional<Recording> findGreatestFinalLoss(SegmentSource segments) {
    return segments.getIndex().listIds().stream()
        .filter(id -> id.kind() == SegmentId.Kind.SEALED)
        .map(segments::loadSegment)
        .max(Comparator.comparing(FinalLoss::of));
  }

  /**
   * The times of {@code fetched} count from the request for them. Rules would take them for times
   * of the load, so they get another key.
   */
  private static List<Event> appendOtherEvents(List<Event> recorded, List<Event> fetched) {
    Set<Event> known =
        recorded.stream().map(UncommittedHistory::omitTime).collect(Collectors.toSet());
    return Stream.concat(
            recorded.stream(),
            fetched.stream()
                .filter(event -> !known.contains(omitTime(event)))
                .map(UncommittedHistory::renameTime))
        .toList();
  }

  private static Event renameTime(Event event) {
    Map<String, String> details = new TreeMap<>(event.details());
    Optional.ofNullable(details.remove(Event.MILLIS))
        .ifPresent(millis -> details.put(COLLECTION_MILLIS, millis));
    return new Event(event.source(), event.kind(), event.node(), details);
  }

  private static Event omitTime(Event event) {
    Map<String, String> details = new TreeMap<>(event.details());
    details
        .keySet()
        .removeAll(List.of(Event.MILLIS, EventKinds.PAUSE_START_MILLIS, COLLECTION_MILLIS));
    return new Event(event.source(), event.kind(), event.node(), details);
  }
}
