package org.lossmeter.recording;

import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What the reads of one round found, without the final read. It outlasts an attempt that ends
 * invalid. No rule on the load or the steps has run, so it never shows that a round was clean.
 *
 * @param finished whether the settled primary was read
 * @param issued the round's writes up to its last read; likewise {@code acknowledged}
 * @param reasonDetails one description for each element of {@code reasons}
 * @param lostWrites the first ranges of the {@code lossBounds.lower} lost writes
 */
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
    List<IdentityRange> lostWrites) {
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

  /**
   * Returns one element for each round, in order, with every finding of any of its {@code
   * versions}.
   */
  public static List<RoundFindings> mergeByRound(Collection<RoundFindings> versions) {
    Map<Integer, RoundFindings> byNumber = new TreeMap<>();
    versions.forEach(version -> byNumber.merge(version.number, version, RoundFindings::mergeWith));
    return List.copyOf(byNumber.values());
  }

  public static LossBounds sumLossBounds(List<RoundFindings> rounds) {
    return rounds.stream().map(RoundFindings::lossBounds).reduce(LossBounds.ZERO, LossBounds::add);
  }

  public RoundFindings omitLostWrites() {
    return new RoundFindings(
        number,
        finished,
        issued,
        acknowledged,
        acknowledgedLogOnly,
        uncoveredAbsent,
        lossBounds,
        reasons,
        reasonDetails,
        List.of());
  }

  public boolean hasFinding() {
    return lossBounds.upper() > 0 || !reasons.isEmpty();
  }

  /** A successor controller may read the round again, after a lost write has come back. */
  private RoundFindings mergeWith(RoundFindings other) {
    Map<Reason, String> details = new EnumMap<>(Reason.class);
    for (RoundFindings version : List.of(this, other)) {
      for (int index = 0; index < version.reasons.size(); index++) {
        details.put(version.reasons.get(index), version.reasonDetails.get(index));
      }
    }
    if (finished || other.finished) {
      // The round was read after all, so its failover was only late.
      details.remove(Reason.NO_PRIMARY);
      details.remove(Reason.MULTIPLE_PRIMARIES);
    }
    return new RoundFindings(
        number,
        finished || other.finished,
        Math.max(issued, other.issued),
        Math.max(acknowledged, other.acknowledged),
        Math.max(acknowledgedLogOnly, other.acknowledgedLogOnly),
        Math.max(uncoveredAbsent, other.uncoveredAbsent),
        lossBounds.mergeMaximum(other.lossBounds),
        List.copyOf(details.keySet()),
        List.copyOf(details.values()),
        other.lossBounds.lower() > lossBounds.lower() ? other.lostWrites : lostWrites);
  }
}
