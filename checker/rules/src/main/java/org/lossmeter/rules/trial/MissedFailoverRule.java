package org.lossmeter.rules.trial;

import java.util.List;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/**
 * Finds a round whose {@code failover.deadline} passed without a single primary. If the round is
 * read after all, its failover was only late, and its closed segment has no such event.
 */
final class MissedFailoverRule {
  private MissedFailoverRule() {}

  static void checkLastRound(Rounds rounds, Reasons reasons) {
    for (Event event : rounds.recording.events()) {
      if (event.kind().equals(EventKinds.DEADLINE_EXPIRED)) {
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
