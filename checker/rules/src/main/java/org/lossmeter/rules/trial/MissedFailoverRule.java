package org.lossmeter.rules.trial;

import java.util.List;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/**
 * Finds a round whose {@code failover.deadline} passed without a single primary. If the round is
 * read after all and the harness was undisturbed, its failover was only late, and it has no such
 * event.
 */
final class MissedFailoverRule {
  private MissedFailoverRule() {}

  static void checkRound(Rounds rounds, int number, Reasons reasons) {
    long startMillis =
        number == 1 ? Long.MIN_VALUE : rounds.observations.getRound(number - 1).findEndMillis();
    long endMillis = rounds.observations.getRound(number).findEndMillis();
    for (Event event : rounds.recording.events()) {
      if (event.kind().equals(EventKinds.DEADLINE_EXPIRED)
          && event.readNumber(Event.MILLIS, 0) > startMillis
          && event.readNumber(Event.MILLIS, 0) <= endMillis) {
        List<String> primaries =
            rounds.history.listPrimaries(event.readNumber(Event.MILLIS, 0)).stream()
                .map(RoleObservation::node)
                .toList();
        if (primaries.isEmpty()) {
          reasons.add(ReasonDetail.NO_PRIMARY_AT_DEADLINE);
        } else if (primaries.size() > 1) {
          reasons.add(ReasonDetail.PRIMARIES_AT_DEADLINE, primaries);
        }
      }
    }
  }
}
