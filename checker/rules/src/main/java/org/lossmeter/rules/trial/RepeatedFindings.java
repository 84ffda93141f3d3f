package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RoundFindings;

/**
 * Format 3 published a write as lost in each round whose primary lacked it. Its findings have no
 * revision, and only their listed writes can be corrected.
 */
final class RepeatedFindings {
  private RepeatedFindings() {}

  /** Keeps each listed write in the first of {@code rounds} that lists it. */
  static List<RoundFindings> removeRepeatedWrites(List<RoundFindings> rounds) {
    List<RoundFindings> corrected = new ArrayList<>();
    IdentitySet earlier = new IdentitySet();
    for (RoundFindings round : rounds) {
      IdentitySet lost = new IdentitySet();
      round
          .lostWrites()
          .forEach(
              range -> lost.add(range.clientId(), range.firstSequence(), range.lastSequence()));
      long repeatedCount = lost.intersect(earlier).getCardinality();
      corrected.add(
          round.revision() > 0 || repeatedCount == 0
              ? round
              : round
                  .with()
                  .issued(round.issued() - repeatedCount)
                  .acknowledged(round.acknowledged() - repeatedCount)
                  .lossBounds(
                      new LossBounds(
                          round.lossBounds().lower() - repeatedCount,
                          round.lossBounds().upper() - repeatedCount))
                  .lostWrites(lost.subtract(earlier).streamRanges().toList())
                  .build());
      earlier.addRanges(lost);
    }
    return corrected;
  }
}
