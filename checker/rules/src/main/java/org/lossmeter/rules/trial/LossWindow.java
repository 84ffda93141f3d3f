package org.lossmeter.rules.trial;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.RangeSet;

/**
 * The lost writes of one client. An offset is a sequence number minus {@code before}: 0 is the last
 * write sent before the fault. Markers and offsets are null for a client without a reference
 * marker.
 *
 * @param resolution {@code after - before}: the writes sent while the fault was being injected
 * @param omitted the ranges after {@code ranges}; null if {@code ranges} lists them all
 */
public record LossWindow(
    int clientId,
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

  /** Returns the window of {@code lost}, with its first {@code maxRanges} ranges listed. */
  static LossWindow of(int clientId, RangeSet lost, @Nullable Marker marker, long maxRanges) {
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
