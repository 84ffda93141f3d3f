package org.lossmeter.rules.history;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.recording.observation.RestoreObservation;

/**
 * The latest segment of a round, and what only its earlier segments may hold.
 *
 * @param ids the round's segments in ascending order
 * @param latest must not be modified
 * @param restore a controller publishes damage before the ledger has it, so its successor may lack
 *     that
 * @param expiredDeadlines a successor does not see a deadline expire again if the rounds have ended
 */
record DecodedRound(
    List<SegmentId> ids,
    Recording latest,
    List<RestoreObservation> restore,
    List<Event> expiredDeadlines) {

  /**
   * Decodes the segments of the round {@code number}, except those that {@code known} begins with.
   */
  static DecodedRound decodeRound(SegmentSource source, int number, @Nullable DecodedRound known) {
    List<SegmentId> ids = source.getIndex().listRoundIds(number);
    DecodedRound round =
        known != null && ids.subList(0, known.ids.size()).equals(known.ids) ? known : null;
    for (int index = round == null ? 0 : round.ids.size(); index < ids.size(); index++) {
      Recording segment = source.loadSegment(ids.get(index));
      round =
          new DecodedRound(
              ids.subList(0, index + 1),
              segment,
              appendNew(
                  round == null ? List.of() : round.restore,
                  Objects.requireNonNull(segment.trial().observations())
                      .getRound(1)
                      .restore()
                      .stream()),
              appendNew(
                  round == null ? List.of() : round.expiredDeadlines,
                  segment.events().stream()
                      .filter(event -> event.kind().equals(EventKinds.DEADLINE_EXPIRED))));
    }
    return Objects.requireNonNull(round);
  }

  private static <T> List<T> appendNew(List<T> known, Stream<T> further) {
    return Stream.concat(known.stream(), further).distinct().toList();
  }
}
