package org.lossmeter.recording.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The samples of one round, from just before its first injection until the end of its effects.
 *
 * @param endMillis when the controller requested the last ones
 * @param holdMillisByStep for each step that delays its targets or links instead of stopping them,
 *     the longest time for which it holds one request by plan; {@link #UNLIMITED_HOLD} for a disk
 *     step on a server that answers nothing during an fsync
 * @param cancelMillis the wait after which clients cancel a commit, if the server then acknowledges
 *     it without a replica; otherwise null
 */
public record RoundSamples(
    long endMillis,
    List<LoadSample> loadSamples,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<ProbeSample> probeSamples,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<StatusGap> statusGaps,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Long> holdMillisByStep,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long cancelMillis) {
  public static final long UNLIMITED_HOLD = -1;

  /** How long before a round's first injection its samples begin. */
  public static final long LEAD_MILLIS = 2_000;

  /** The same for a saturating load, whose samples must cover the longest window of acks. */
  public static final long SATURATING_LEAD_MILLIS = 6_000;

  public static final RoundSamples NONE =
      new RoundSamples(0, List.of(), List.of(), List.of(), Map.of(), null);

  public RoundSamples {
    loadSamples = List.copyOf(loadSamples);
    probeSamples = List.copyOf(probeSamples);
    statusGaps = List.copyOf(statusGaps);
    holdMillisByStep = Collections.unmodifiableMap(new TreeMap<>(holdMillisByStep));
  }
}
