package org.lossmeter.result;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.SnakeCaseLabeled;

/** A figure that each round measures. */
public enum RoundMetric implements SnakeCaseLabeled {
  DOWNTIME,
  LATENCY_P50,
  LATENCY_P99,
  THROUGHPUT;

  /** Returns the values of the rounds that have one, in microseconds or writes per second. */
  public List<Long> listValues(Diagnosis diagnosis) {
    List<@Nullable Long> values =
        switch (this) {
          case DOWNTIME -> diagnosis.totalDowntimeMillis();
          case LATENCY_P50 -> diagnosis.steadyLatencyP50Micros();
          case LATENCY_P99 -> diagnosis.steadyLatencyP99Micros();
          case THROUGHPUT -> diagnosis.acksPerSecond();
        };
    long factor = this == DOWNTIME ? 1000 : 1;
    return values.stream().filter(Objects::nonNull).map(value -> factor * value).toList();
  }
}
