package org.lossmeter.recording;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.Objects;

/**
 * What the checker finds in one round of a running or invalid attempt. It never shows that the
 * round was clean.
 *
 * @param finished whether the settled primary was read
 * @param issued the round's writes up to its last read; likewise {@code acknowledged}
 * @param reasonDetails one description for each element of {@code reasons}
 * @param lostWrites the first ranges of the {@code lossBounds.lower} lost writes
 */
@RecordBuilder
public record RoundFindings(
    int number,
    boolean finished,
    long issued,
    long acknowledged,
    long acknowledgedLogOnly,
    long uncoveredAbsent,
    LossBounds lossBounds,
    List<Reason> reasons,
    List<String> reasonDetails,
    List<IdentityRange> lostWrites)
    implements RoundFindingsBuilder.With {
  public RoundFindings {
    Objects.requireNonNull(lossBounds, "lossBounds");
    lostWrites = List.copyOf(lostWrites);
    if (reasons.size() != reasonDetails.size()) {
      throw new IllegalArgumentException(
          "round "
              + number
              + " has "
              + reasons.size()
              + " reasons and "
              + reasonDetails.size()
              + " reasonDetails");
    }
  }

  public static LossBounds sumLossBounds(List<RoundFindings> rounds) {
    return rounds.stream().map(RoundFindings::lossBounds).reduce(LossBounds.ZERO, LossBounds::add);
  }

  public RoundFindings omitLostWrites() {
    return withLostWrites(List.of());
  }

  public boolean hasFinding() {
    return lossBounds.upper() > 0 || !reasons.isEmpty();
  }
}
