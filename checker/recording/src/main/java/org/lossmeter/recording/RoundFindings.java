package org.lossmeter.recording;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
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
 * @param revision orders the results of the rules on a growing recording; 0 for a finding that no
 *     later evidence withdraws
 * @param permanentReasons the {@code reasons} that were merged from versions without a revision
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
    List<IdentityRange> lostWrites,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int revision,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Reason> permanentReasons)
    implements RoundFindingsBuilder.With {
  /** The revision of the findings that include the final read. */
  public static final int FINAL_REVISION = Integer.MAX_VALUE;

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

  /** Creates findings without a revision. */
  public RoundFindings(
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
    this(
        number,
        finished,
        issued,
        acknowledged,
        acknowledgedLogOnly,
        uncoveredAbsent,
        lossBounds,
        reasons,
        reasonDetails,
        lostWrites,
        0,
        List.of());
  }

  /**
   * Returns one element for each round, in order: its highest revision, with every finding of its
   * {@code versions} that have no revision. A result can be merged again with further versions.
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
    return withLostWrites(List.of());
  }

  public boolean hasFinding() {
    return lossBounds.upper() > 0 || !reasons.isEmpty();
  }

  private RoundFindings mergeWith(RoundFindings other) {
    if (other.revision < revision) {
      return other.mergeWith(this);
    }
    return (revision == 0 || revision == other.revision ? this : selectPermanentReasons())
        .mergeMaximum(other);
  }

  private List<Reason> listPermanentReasons() {
    return revision == 0 ? reasons : permanentReasons;
  }

  /** Returns what remains of this version once a higher revision replaces it. */
  private RoundFindings selectPermanentReasons() {
    List<String> details =
        permanentReasons.stream()
            .map(reason -> reasonDetails.get(reasons.indexOf(reason)))
            .toList();
    return new RoundFindings(
        number, finished, 0, 0, 0, 0, LossBounds.ZERO, permanentReasons, details, List.of());
  }

  /** {@code other} has the same revision or a higher one. */
  private RoundFindings mergeMaximum(RoundFindings other) {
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
        other.lossBounds.lower() > lossBounds.lower() ? other.lostWrites : lostWrites,
        other.revision,
        details.keySet().stream()
            .filter(reason -> other.revision > 0)
            .filter(
                reason ->
                    listPermanentReasons().contains(reason)
                        || other.permanentReasons.contains(reason))
            .toList());
  }
}
