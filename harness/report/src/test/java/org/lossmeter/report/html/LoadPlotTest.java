package org.lossmeter.report.html;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;

class LoadPlotTest {
  @ParameterizedTest
  @CsvSource({"1000,0", "1500,17", "50000,25"})
  void burstLeavesTheSteadyRateAtHalfTheHeightOrMore(long burstCount, int expectedSteadyY) {
    NavigableMap<Long, JsonNode> samples = new TreeMap<>();
    long ackCount = 0;
    for (long second = 0; second <= 10; second++) {
      ackCount += second == 9 ? burstCount : second >= 3 && second < 9 ? 0 : 1_000;
      samples.put(
          1_000 * second,
          Json.getMapper()
              .valueToTree(Map.of("elapsed_millis", 1_000 * second, "acknowledged", ackCount)));
    }

    LoadPlot plot = LoadPlot.of(samples);

    assertThat(plot.ratePath()).startsWith("M0 50V" + expectedSteadyY + "H").doesNotContain("-");
    assertThat(plot.peakRate()).isEqualTo(burstCount);
  }
}
