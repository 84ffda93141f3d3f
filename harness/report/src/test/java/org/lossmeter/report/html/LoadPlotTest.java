package org.lossmeter.report.html;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

  @Test
  void timeBeforeASuccessorsFirstCompleteSampleIsNotSampled(@TempDir Path directory)
      throws IOException {
    Path metricsFile = directory.resolve("metrics.json");
    Files.writeString(
        metricsFile,
        """
        {"samples": [{"elapsed_millis": 199500, "acknowledged": 0},
          {"elapsed_millis": 200000, "acknowledged": 12000000},
          {"elapsed_millis": 200500, "acknowledged": 12030000}]}""");

    LoadPlot plot = LoadPlot.of(LoadPlot.readSamples(metricsFile));

    assertThat(plot.describeRate()).isEqualTo("peak 60,000 over 500 ms");
    assertThat(plot.describeUnsampled()).isEqualTo("The first 200 s were not sampled.");
  }
}
