package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.report.campaign.EvidenceForecast;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.rules.campaign.ConfidenceBound;

class ConfidenceBoundTest {
  @ParameterizedTest
  @CsvSource({"0,1,95%", "0,25,11.3%", "0,298,1.01%", "0,299,0.997%", "1,10,39.5%", "4,4,100%"})
  void matchesKnownBounds(int lossCount, int failovers, String expected) {
    assertThat(Phrases.formatPercent(ConfidenceBound.computeUpperBound(lossCount, failovers)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 59, 3_600, 300_000})
  void matchesClosedFormWithoutLoss(int failovers) {
    double expected = 1 - Math.pow(0.05, 1.0 / failovers);

    assertThat(ConfidenceBound.computeUpperBound(0, failovers))
        .isGreaterThanOrEqualTo(expected)
        .isCloseTo(expected, within(expected * 1e-5));
  }

  @ParameterizedTest
  @CsvSource({
    "0,0,0.01,299",
    "0,25,0.01,274",
    "0,299,0.01,0",
    "1,1,0.01,472",
    "0,0,0.05,59",
    "0,0,0.00001,299572"
  })
  void countsFailoversNeeded(int lossCount, int failovers, double target, long expected) {
    assertThat(EvidenceForecast.countFailoversNeeded(lossCount, failovers, target))
        .isEqualTo(expected);
  }
}
