package org.lossmeter.rules.history;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.rules.trial.RoundWindow;

/**
 * The checker's result on the segments of a running attempt. A new segment costs the same in every
 * round, because only its round and the previous one are judged. The restore between the two makes
 * every node reply, so no later observation concerns an earlier round. Each read accounts for the
 * older rows by their count. Only if one of those returns, disappears or is duplicated are all
 * rounds judged again. Not thread-safe.
 */
public final class RunningFindings {
  private final List<SegmentId> judgedIds = new ArrayList<>();
  private final NavigableMap<Integer, RoundFindings> findingsByRound = new TreeMap<>();

  /** The acknowledged and uncovered writes that each recent round was the first to lack. */
  private final NavigableMap<Integer, IdentitySet> absentByRound = new TreeMap<>();

  /** The same for all rounds before those. */
  private final IdentitySet absentEarlier = new IdentitySet();

  /** The number of the other such writes at the end of each round. */
  private final Map<Integer, Long> presentCountByRound = new HashMap<>();

  /** The rounds around whose fault the harness offered too little of the load. */
  private final Set<Integer> shortfallRounds = new HashSet<>();

  /**
   * The rounds that the next segment is judged with. A large one yields to other uses of memory.
   */
  private final NavigableMap<Integer, SoftReference<DecodedRound>> recentRounds = new TreeMap<>();

  /**
   * Judges the segments that are new in {@code segments}, and returns the findings that changed.
   */
  public List<RoundFindings> judgeNewSegments(SegmentSource segments) {
    return judgeNewSegments(segments, Integer.MAX_VALUE);
  }

  /** Like the other overload, but judges at most the first {@code maxRoundCount} pending rounds. */
  public List<RoundFindings> judgeNewSegments(SegmentSource segments, int maxRoundCount) {
    SegmentIndex index = segments.getIndex();
    NavigableMap<Integer, RoundFindings> changed = new TreeMap<>();
    for (int number : streamPendingRounds(index).limit(maxRoundCount).toArray()) {
      judgeRound(segments, number).forEach(round -> changed.put(round.number(), round));
      judgedIds.subList(number - 1, judgedIds.size()).clear();
      judgedIds.add(index.findLatest(number).orElseThrow());
    }
    return List.copyOf(changed.values());
  }

  /** Returns how many rounds of {@code index} have a segment that is not judged yet. */
  public int countPendingRounds(SegmentIndex index) {
    return (int) streamPendingRounds(index).count();
  }

  private IntStream streamPendingRounds(SegmentIndex index) {
    return IntStream.rangeClosed(Math.max(1, judgedIds.size()), index.countRounds())
        .filter(
            number ->
                number > judgedIds.size()
                    || !index.findLatest(number).orElseThrow().equals(judgedIds.get(number - 1)));
  }

  /** Returns the findings of each round so far, without its lost writes. */
  public List<RoundFindings> listFindings() {
    return List.copyOf(findingsByRound.values());
  }

  /** Returns the numbers of the rounds that offered too little load, which is no finding. */
  public Set<Integer> listShortfallRounds() {
    return Set.copyOf(shortfallRounds);
  }

  private DecodedRound decodeRound(SegmentSource segments, int number) {
    SoftReference<DecodedRound> known = recentRounds.get(number);
    DecodedRound round =
        DecodedRound.decodeRound(segments, number, known == null ? null : known.get());
    recentRounds.put(number, new SoftReference<>(round));
    return round;
  }

  private List<RoundFindings> judgeRound(SegmentSource segments, int number) {
    int firstJudged = Math.max(1, number - 1);
    // This round supplies the cut and the row count at which the judged ones begin.
    int context = firstJudged - 1;
    int offset = Math.max(0, context - 1);
    Recording joined =
        SegmentJoin.joinRounds(round -> decodeRound(segments, round), offset + 1, number);
    recentRounds
        .headMap(segments.getIndex().countClosedRounds() < number ? context : firstJudged)
        .clear();
    Observations observed = joined.trial().observations();
    HarnessObservation load =
        observed == null || observed.rounds().size() < number - offset
            ? null
            : observed.getRound(number - offset).harness();
    if (load != null && LoadRules.hasOfferShortfall(load.offered(), load.scheduled())) {
      shortfallRounds.add(number);
    }
    RoundWindow window =
        new RoundWindow(
            omitCountedWrites(joined, context), presentCountByRound.getOrDefault(context, 0L));
    for (int judged = firstJudged; judged <= number; judged++) {
      IdentitySet absent = window.getAbsentAcks(judged - offset);
      absentByRound.put(judged, absent);
      presentCountByRound.put(
          judged,
          presentCountByRound.getOrDefault(judged - 1, 0L)
              + window.countSentAcks(judged - offset)
              - absent.getCardinality());
    }
    List<RoundFindings> findings =
        window.hasOlderRow()
            ? judgeAllRounds(segments, number, firstJudged)
            : window.listFindings().stream()
                .map(round -> round.withNumber(round.number() + offset))
                .filter(round -> round.number() >= firstJudged)
                .toList();
    findingsByRound.tailMap(firstJudged).clear();
    findings.forEach(round -> findingsByRound.put(round.number(), round.omitLostWrites()));
    return findings;
  }

  /**
   * An anomaly belongs to the round of its write, however much later a read shows it. Omits the
   * unchanged rounds before {@code firstJudged}.
   */
  private List<RoundFindings> judgeAllRounds(SegmentSource segments, int number, int firstJudged) {
    return new RoundWindow(SegmentJoin.joinRounds(segments, 1, number), 0)
        .listFindings().stream()
            .filter(
                round ->
                    round.number() >= firstJudged
                        || !round.omitLostWrites().equals(findingsByRound.get(round.number())))
            .toList();
  }

  /**
   * A write counts in the first round that lacks it. The context round's set stays apart from
   * {@link #absentEarlier}, because subtracting a set takes constant time only if it precedes the
   * writes.
   */
  private Recording omitCountedWrites(Recording joined, int context) {
    absentByRound.headMap(context).values().forEach(absentEarlier::addRanges);
    absentByRound.headMap(context).clear();
    Outcomes outcomes = joined.outcomes();
    return joined.withOutcomes(
        outcomes.selectWrites(
            outcomes
                .getIssued()
                .subtract(absentEarlier)
                .subtract(absentByRound.getOrDefault(context, new IdentitySet()))));
  }
}
