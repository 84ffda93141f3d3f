package org.lossmeter.rules.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;

/** Joins the segments of consecutive rounds into one recording without a final read. */
final class SegmentJoin {
  private final List<RoundObservation> rounds = new ArrayList<>();
  private final List<RoleObservation> roles = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Outcomes outcomes = new Outcomes();
  private final Markers markers = new Markers();
  private final Map<String, ReadRows> reads = new HashMap<>();

  /** The end of the last read that was appended. */
  private long startMillis = Long.MIN_VALUE;

  private SegmentJoin() {}

  /** Joins the rounds {@code first} through {@code last}, and numbers them from 1. */
  static Recording joinRounds(SegmentSource source, int first, int last) {
    return joinRounds(number -> DecodedRound.decodeRound(source, number, null), first, last);
  }

  /** Like the other overload, with each round from {@code decoder}. */
  static Recording joinRounds(IntFunction<DecodedRound> decoder, int first, int last) {
    SegmentJoin join = new SegmentJoin();
    for (int number = first; number < last; number++) {
      join.appendRound(decoder.apply(number), /* last= */ false);
    }
    return join.buildRecording(join.appendRound(decoder.apply(last), /* last= */ true));
  }

  /** Returns the round's latest segment. */
  private Recording appendRound(DecodedRound decoded, boolean last) {
    if (!rounds.isEmpty()) {
      rounds.add(rounds.remove(rounds.size() - 1).withRestore(decoded.restore()));
    }
    Recording segment = decoded.latest();
    Observations observed = getObservations(segment);
    RoundObservation round = observed.getRound(1);
    rounds.add(round.withRestore(List.of()));
    long endMillis = last ? Long.MAX_VALUE : round.findEndMillis();
    roles.addAll(selectUntil(endMillis, observed.roles(), RoleObservation::millis));
    selectUntil(endMillis, segment.events(), event -> event.readNumber(Event.MILLIS, 0)).stream()
        .filter(event -> !event.kind().equals(EventKinds.AGENT_PAUSED))
        .forEachOrdered(events::add);
    // A replacement controller may not get an agent's pause that outlasted a round's read.
    addNewEvents(
        segment.events().stream().filter(event -> event.kind().equals(EventKinds.AGENT_PAUSED)));
    if (round.read() == null) {
      addNewEvents(decoded.expiredDeadlines().stream());
    }
    startMillis = endMillis;
    outcomes.appendNewWrites(segment.outcomes());
    reads.putAll(segment.reads());
    segment
        .markers()
        .streamMarkers()
        .map(
            marker -> reads.containsKey(marker.step()) ? marker : marker.moveToRound(rounds.size()))
        .forEach(markers::addMarker);
    return segment;
  }

  private void addNewEvents(Stream<Event> candidates) {
    candidates.filter(event -> !events.contains(event)).forEachOrdered(events::add);
  }

  private static Observations getObservations(Recording segment) {
    return Objects.requireNonNull(segment.trial().observations());
  }

  /** Neighbouring segments overlap, and each supplies the time from its predecessor's read on. */
  private <T> List<T> selectUntil(long endMillis, List<T> items, ToLongFunction<T> timeGetter) {
    return items.stream()
        .filter(item -> timeGetter.applyAsLong(item) >= startMillis)
        .filter(item -> timeGetter.applyAsLong(item) < endMillis)
        .toList();
  }

  /** Takes the observations that belong to no round from the {@code latest} segment. */
  private Recording buildRecording(Recording latest) {
    Observations observed = getObservations(latest);
    RoundObservation lastRound = rounds.get(rounds.size() - 1);
    if (observed.earlyEnd() != null && lastRound.equals(RoundObservation.NONE)) {
      // The rounds ended before this one began.
      rounds.remove(rounds.size() - 1);
    } else if (lastRound.read() != null) {
      // A trial's last round lasts until the final read, but this one ended with its own.
      rounds.add(RoundObservation.NONE);
    }
    return new Recording(
            latest.trial().withObservations(observed.withRoles(roles).withRounds(rounds)),
            events,
            outcomes,
            markers,
            RowScan.empty(),
            RowScan.empty())
        .withReads(reads);
  }
}
