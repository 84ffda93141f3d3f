package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Json;

/**
 * The validated {@code fault.steps}, from which each round {@linkplain RoundDraw draws} its steps.
 *
 * @param entries an array of steps, whose fields may hold ranges, and of choices: {@code {one_of:
 *     [{name, weight, steps}]}}. It must not be modified
 * @param possibleSteps the steps of all variants, with each range at its maximum
 */
public record FaultSchedule(@JsonValue JsonNode entries, List<FaultStep> possibleSteps) {
  public static final String CHOICE_FIELD = "one_of";
  public static final Pattern RANGE_SEPARATOR = Pattern.compile("\\s*\\.\\.\\s*");
  public static final List<String> DURATION_FIELDS = List.of("delay", "duration", "offset");
  public static final List<String> NUMBER_FIELDS = List.of("bandwidth", "factor", "bytes");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static FaultSchedule of(JsonNode entries) {
    return new FaultSchedule(entries, flattenEntries(entries).toList());
  }

  /** Ignores the steps' content, because a campaign hashes the settings of up to 100,000 trials. */
  @Override
  public int hashCode() {
    return possibleSteps.size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FaultSchedule schedule
        && entries.equals(schedule.entries)
        && possibleSteps.equals(schedule.possibleSteps);
  }

  /** {@code selector} maps the bounds of each range to a value. Durations are in microseconds. */
  static FaultStep resolveRanges(JsonNode entry, LongBinaryOperator selector) {
    ObjectNode step = entry.deepCopy();
    for (String field : DURATION_FIELDS) {
      String[] bounds = RANGE_SEPARATOR.split(step.path(field).asText(), 2);
      if (bounds.length == 2) {
        long micros = selector.applyAsLong(parseMicros(bounds[0]), parseMicros(bounds[1]));
        step.put(field, Durations.format(Duration.of(micros, ChronoUnit.MICROS)));
      }
    }
    for (String field : NUMBER_FIELDS) {
      String[] bounds = RANGE_SEPARATOR.split(step.path(field).asText(), 2);
      if (bounds.length == 2) {
        step.put(field, selector.applyAsLong(Long.parseLong(bounds[0]), Long.parseLong(bounds[1])));
      }
    }
    return Json.getMapper().convertValue(step, FaultStep.class);
  }

  private static long parseMicros(String text) {
    return TimeUnit.MICROSECONDS.convert(Durations.parse(text));
  }

  private static Stream<FaultStep> flattenEntries(JsonNode entries) {
    return entries
        .valueStream()
        .flatMap(
            entry ->
                entry.has(CHOICE_FIELD)
                    ? entry
                        .path(CHOICE_FIELD)
                        .valueStream()
                        .flatMap(variant -> flattenEntries(variant.path("steps")))
                    : Stream.of(resolveRanges(entry, Math::max)));
  }
}
