package org.lossmeter.report.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lossmeter.result.Difference;
import org.lossmeter.result.Estimate;

class MeasureTest {
  @Test
  void changeThatRoundsToZeroHasNoSign() {
    Difference change =
        new Difference(null, null, new Estimate(-0.2, -3.0, 0.4), Difference.Direction.UNCLEAR);

    assertThat(Measure.listLoadTimings(change, change, change).get(2).formatChange())
        .isEqualTo("0/s (-3/s to 0/s)");
  }
}
