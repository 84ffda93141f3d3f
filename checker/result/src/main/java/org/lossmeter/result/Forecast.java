package org.lossmeter.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The further clean evidence that brings a profile's bounds to the target, in trials like those so
 * far. No verdict or answer depends on it.
 *
 * @param rows one element for each of the profile's rows
 * @param campaignCount further campaigns like those so far; null if a row has no conclusive round,
 *     or the profile has no failover
 */
public record Forecast(List<Row> rows, @Nullable Long campaignCount) {
  /**
   * The need of one row.
   *
   * @param roundCount the rounds of those trials, including {@code recoveryCount}
   */
  public record Row(long trialCount, long roundCount, long recoveryCount) {}

  public Row sumRows() {
    return new Row(
        rows.stream().mapToLong(Row::trialCount).sum(),
        rows.stream().mapToLong(Row::roundCount).sum(),
        rows.stream().mapToLong(Row::recoveryCount).sum());
  }
}
