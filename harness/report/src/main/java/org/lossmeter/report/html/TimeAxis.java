package org.lossmeter.report.html;

import java.util.List;
import java.util.stream.LongStream;

/** Maps times on the controller's clock onto a plot's width. */
public record TimeAxis(long startMillis, long endMillis) {
  private static final int MAX_TICK_COUNT = 7;

  /** Clamps a time outside the axis to its nearer end. */
  public int toX(long millis) {
    long clamped = Math.max(startMillis, Math.min(endMillis, millis));
    return (int) (AxisTick.WIDTH * (clamped - startMillis) / (endMillis - startMillis));
  }

  /** Returns ticks at 1, 2 or 5 times a power of ten seconds after {@code originMillis}. */
  List<AxisTick> listTicks(long originMillis) {
    long stepSeconds =
        LongStream.iterate(1, power -> 10 * power)
            .flatMap(power -> LongStream.of(power, 2 * power, 5 * power))
            .filter(seconds -> 1000 * seconds * MAX_TICK_COUNT >= endMillis - startMillis)
            .findFirst()
            .orElseThrow();
    return LongStream.iterate(
            0,
            seconds -> originMillis + 1000 * seconds < endMillis,
            seconds -> seconds + stepSeconds)
        .mapToObj(seconds -> new AxisTick(toX(originMillis + 1000 * seconds), seconds + " s"))
        .toList();
  }
}
