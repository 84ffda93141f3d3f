package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * How well the harness kept up until a round's effects had ended.
 *
 * @param scheduled the writes that were due from the window's start on
 * @param offered those of them for which the harness was ready
 * @param delays the steps that ran over 500 ms late, by name
 * @param limitRefusalCount the load connections that it closed after the first injection to keep a
 *     server's last connections free
 */
@RecordBuilder
public record HarnessObservation(
    long scheduled,
    long offered,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Delay> delays,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long limitRefusalCount)
    implements HarnessObservationBuilder.With {
  /**
   * A step was due at {@code dueMillis}, and had reached its targets' machines by {@code millis}.
   */
  public record Delay(long dueMillis, long millis) {}

  public HarnessObservation {
    delays = Collections.unmodifiableMap(new TreeMap<>(delays));
  }
}
