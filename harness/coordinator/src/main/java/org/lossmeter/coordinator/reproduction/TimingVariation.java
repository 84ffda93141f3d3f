package org.lossmeter.coordinator.reproduction;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Durations;
import org.lossmeter.settings.FaultSchedule;
import org.lossmeter.settings.StepList;

/** Turns the times and amounts of steps into ranges, and the losing draws back into values. */
final class TimingVariation {
  /** No time grows beyond this, so that the rounds stay short. */
  private static final long MAX_GROWN_MICROS = TimeUnit.SECONDS.toMicros(15);

  private static final MathContext PRECISION = new MathContext(3);

  /** A field of the step at {@code index} that can hold a range. Times are in microseconds. */
  private record Parameter(int index, String field) {
    boolean isTime() {
      return FaultSchedule.DURATION_FIELDS.contains(field);
    }

    long readValue(StepList steps) {
      JsonNode value = steps.steps().get(index).path(field);
      return isTime()
          ? TimeUnit.MICROSECONDS.convert(Durations.parse(value.asText()))
          : value.asLong();
    }

    JsonNode formatValue(long value) {
      return isTime()
          ? TextNode.valueOf(Durations.format(Duration.of(value, ChronoUnit.MICROS)))
          : LongNode.valueOf(value);
    }

    StepList writeRange(StepList steps, long minimum, long maximum) {
      return minimum == maximum
          ? steps
          : steps.replaceField(
              index,
              field,
              TextNode.valueOf(
                  formatValue(minimum).asText() + ".." + formatValue(maximum).asText()));
    }
  }

  private TimingVariation() {}

  /** Lets each value vary by {@code factor} in each direction that {@code validator} accepts. */
  static StepList createRanges(StepList steps, double factor, Predicate<StepList> validator) {
    StepList ranged = steps;
    for (Parameter parameter : listParameters(steps)) {
      long value = parameter.readValue(steps);
      long minimum = Math.min(value, roundValue(value / factor));
      long grown = roundValue(value * factor);
      long maximum =
          Math.max(value, parameter.isTime() ? Math.min(grown, MAX_GROWN_MICROS) : grown);
      ranged =
          Stream.of(
                  parameter.writeRange(ranged, minimum, maximum),
                  parameter.writeRange(ranged, value, maximum),
                  parameter.writeRange(ranged, minimum, value))
              .filter(validator)
              .findFirst()
              .orElse(ranged);
    }
    return ranged;
  }

  /**
   * Returns the geometric mean of {@code draws}, which are at least one and differ only in values.
   */
  static StepList averageDraws(List<StepList> draws) {
    StepList mean = draws.get(0);
    for (Parameter parameter : listParameters(mean)) {
      long[] values = draws.stream().mapToLong(parameter::readValue).sorted().toArray();
      double logarithm = Arrays.stream(values).mapToDouble(Math::log).average().orElseThrow();
      // Rounding must not leave the range that the draws have shown to be valid.
      long value =
          Math.max(values[0], Math.min(values[values.length - 1], roundValue(Math.exp(logarithm))));
      mean = mean.replaceField(parameter.index, parameter.field, parameter.formatValue(value));
    }
    return mean;
  }

  private static List<Parameter> listParameters(StepList steps) {
    List<Parameter> parameters = new ArrayList<>();
    for (int index = 0; index < steps.countSteps(); index++) {
      for (List<String> fields :
          List.of(FaultSchedule.DURATION_FIELDS, FaultSchedule.NUMBER_FIELDS)) {
        for (String field : fields) {
          if (steps.steps().get(index).has(field)) {
            parameters.add(new Parameter(index, field));
          }
        }
      }
    }
    return parameters;
  }

  private static long roundValue(double value) {
    return Math.round(BigDecimal.valueOf(value).round(PRECISION).doubleValue());
  }
}
