package org.lossmeter.result;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;

/**
 * The extent of one client's loss window. Offsets are null for a client without a reference marker.
 */
public record WindowSummary(
    int clientId,
    long lost,
    long firstSequence,
    long lastSequence,
    @Nullable Long firstOffset,
    @Nullable Long lastOffset) {
  /** Orders by lost writes, descending, and then by client ID. */
  public static final Comparator<WindowSummary> WORST_FIRST =
      Comparator.comparingLong(WindowSummary::lost)
          .reversed()
          .thenComparingInt(WindowSummary::clientId);

  public static WindowSummary of(LossWindow window) {
    List<LossWindow.LostRange> ranges = window.listCoveringRanges();
    LossWindow.LostRange first = ranges.get(0);
    LossWindow.LostRange last = ranges.get(ranges.size() - 1);
    return new WindowSummary(
        window.clientId(),
        window.lost(),
        first.firstSequence(),
        last.lastSequence(),
        first.firstOffset(),
        last.lastOffset());
  }

  /** Returns, for example, {@code -412..+3} or {@code -412..+3 with gaps}. */
  public String formatOffsets() {
    return firstOffset == null || lastOffset == null
        ? "no marker"
        : Numbers.formatOffset(firstOffset)
            + ".."
            + Numbers.formatOffset(lastOffset)
            + (lost <= lastSequence - firstSequence ? " with gaps" : "");
  }
}
