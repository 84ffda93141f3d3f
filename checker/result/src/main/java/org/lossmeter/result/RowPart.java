package org.lossmeter.result;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;

/**
 * The rounds that one row takes from a valid attempt that lost writes beside an unplanned fault.
 *
 * @param unplanned whether these are the rounds with such a loss, or all others
 */
public record RowPart(
    boolean unplanned,
    List<Integer> roundNumbers,
    RoundTally rounds,
    Counts counts,
    LossBounds lossBounds,
    @Nullable WindowSummary worstWindow) {}
