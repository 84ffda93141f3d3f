package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;

/**
 * The rounds that one row takes from an attempt that lost writes beside an unplanned fault.
 *
 * @param unplanned whether these are the rounds with such a loss, or all others
 * @param counts null if the attempt is invalid
 * @param roundLogOnlyAcks see {@link AttemptEvidence#roundLogOnlyAcks}
 * @param finishedPart the share of {@link AttemptEvidence#finishedPart}, if the attempt is invalid
 */
public record RowPart(
    boolean unplanned,
    List<Integer> roundNumbers,
    RoundTally rounds,
    @Nullable Counts counts,
    LossBounds lossBounds,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long roundLogOnlyAcks,
    @Nullable WindowSummary worstWindow,
    @Nullable FinishedPart finishedPart) {}
