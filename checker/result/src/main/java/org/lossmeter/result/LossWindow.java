package org.lossmeter.result;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.RangeSet;

/**
 * The lost writes of one client in one round. An offset is a sequence number minus {@code before}:
 * 0 is the last write sent before the fault. Markers and offsets are null for a client without a
 * reference marker.
 *
 * @param resolution {@code after - before}: the writes sent while the fault was being injected
 * @param omitted the ranges after {@code ranges}; null if {@code ranges} lists them all
 */
public record LossWindow(
    int clientId,
    int round,
    long lost,
    @Nullable Long before,
    @Nullable Long after,
    @Nullable Long resolution,
    List<LostRange> ranges,
    @Nullable OmittedRanges omitted) {
  /** Consecutive lost writes, both ends inclusive. */
  public record LostRange(
      long firstSequence,
      long lastSequence,
      @Nullable Long firstOffset,
      @Nullable Long lastOffset) {
    public static LostRange of(RangeSet.Range range, @Nullable Long before) {
      return before == null
          ? new LostRange(range.first(), range.last(), null, null)
          : new LostRange(
              range.first(), range.last(), range.first() - before, range.last() - before);
    }
  }

  /**
   * The totals of the ranges that a window does not list.
   *
   * @param extent from the first to the last of their writes, with the gaps between the ranges
   */
  public record OmittedRanges(long rangeCount, long lost, LostRange extent) {}

  /** The totals of the windows that a result does not list. */
  public record OmittedWindows(long windowCount, long lost) {
    /** Returns null if {@code listed} has every window of {@code lostByRound}. */
    public static @Nullable OmittedWindows of(
        List<IdentitySet> lostByRound, List<LossWindow> listed) {
      long windowCount =
          lostByRound.stream().mapToLong(lost -> lost.getClientIds().length).sum() - listed.size();
      long lostCount =
          lostByRound.stream().mapToLong(IdentitySet::getCardinality).sum()
              - listed.stream().mapToLong(LossWindow::lost).sum();
      return windowCount == 0 ? null : new OmittedWindows(windowCount, lostCount);
    }
  }

  /**
   * Returns the windows by round and client ID. Of several rounds, only the {@link
   * TrialResult#MAX_LISTED_WINDOWS} with the most lost writes are listed.
   */
  public static List<LossWindow> listWindows(
      List<IdentitySet> lostByRound, Function<String, Map<Integer, Marker>> markers) {
    record Loss(int round, int clientId, RangeSet ranges) {}

    List<Loss> losses = new ArrayList<>();
    for (int round = 1; round <= lostByRound.size(); round++) {
      IdentitySet lost = lostByRound.get(round - 1);
      for (int clientId : lost.getClientIds()) {
        losses.add(new Loss(round, clientId, lost.getRanges(clientId)));
      }
    }
    List<Loss> listed =
        losses.stream()
            .sorted(Comparator.comparingLong(loss -> -loss.ranges().getCardinality()))
            .limit(lostByRound.size() == 1 ? losses.size() : TrialResult.MAX_LISTED_WINDOWS)
            .sorted(Comparator.comparingInt(Loss::round).thenComparingInt(Loss::clientId))
            .toList();
    long rangeCount = listed.stream().mapToLong(loss -> loss.ranges().getRangeCount()).sum();
    long maxRanges =
        rangeCount <= TrialResult.MAX_LISTED_RANGES
            ? rangeCount
            : Math.max(1, TrialResult.MAX_LISTED_RANGES / listed.size());
    return listed.stream()
        .map(
            loss -> {
              Marker marker =
                  markers
                      .apply(Marker.qualifyStep(loss.round(), Marker.REFERENCE_STEP))
                      .get(loss.clientId());
              return of(loss.clientId(), loss.round(), loss.ranges(), marker, maxRanges);
            })
        .toList();
  }

  /** Returns the window of {@code lost}, with its first {@code maxRanges} ranges listed. */
  private static LossWindow of(
      int clientId, int round, RangeSet lost, @Nullable Marker marker, long maxRanges) {
    Long before = marker == null ? null : marker.before();
    List<LostRange> ranges =
        lost.streamRanges().limit(maxRanges).map(range -> LostRange.of(range, before)).toList();
    RangeSet remainder =
        lost.subtract(RangeSet.of(0, ranges.get(ranges.size() - 1).lastSequence()));
    OmittedRanges omitted =
        remainder
            .streamRanges()
            .findFirst()
            .map(
                first ->
                    LostRange.of(new RangeSet.Range(first.first(), remainder.getMaximum()), before))
            .map(
                extent ->
                    new OmittedRanges(
                        remainder.getRangeCount(), remainder.getCardinality(), extent))
            .orElse(null);
    return new LossWindow(
        clientId,
        round,
        lost.getCardinality(),
        before,
        marker == null ? null : marker.after(),
        marker == null ? null : marker.after() - marker.before(),
        ranges,
        omitted);
  }

  public long countRanges() {
    return ranges.size() + (omitted == null ? 0 : omitted.rangeCount());
  }

  /** Returns ranges that cover every lost write: the listed ones, then the extent of the others. */
  public List<LostRange> listCoveringRanges() {
    return omitted == null
        ? ranges
        : Stream.concat(ranges.stream(), Stream.of(omitted.extent())).toList();
  }
}
