package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.RoundMetric;
import org.lossmeter.result.Threshold;
import org.lossmeter.result.ThresholdCheck;
import org.lossmeter.result.Verdict;

class ThresholdRulesTest {
  private final CampaignModel model = new CampaignModel();

  @ParameterizedTest
  @CsvSource({"50,2000000,true", "50,1999999,false", "100,2000000,false", "100,9000000,true"})
  void limitIsInclusiveAndHoldsForTheWorstFault(
      int percentile, long limitMicros, boolean expectedPass) {
    addTrial(List.of(1L, 1L, 1L, 1L, 1L), List.of());
    model.fault = "pause";
    addTrial(List.of(1000L, 2000L, 9000L), List.of());

    ThresholdCheck check = checkDowntime(percentile, limitMicros);

    assertThat(check.passed()).isEqualTo(expectedPass);
    assertThat(check.worstRow().fault()).isEqualTo("pause");
  }

  @Test
  void roundWhoseWritesNeverResumedExceedsEveryLimit() {
    addTrial(List.of(1L, 1L), List.of(3));

    assertThat(checkDowntime(50, 1000).passed()).isTrue();
    assertThat(checkDowntime(100, Long.MAX_VALUE - 1).passed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "NO_FAILOVER,true,9000000",
    "NO_FAILOVER,false," + ThresholdCheck.UNBOUNDED,
    "HARNESS_STALLED,true,1000000"
  })
  void rerunDoesNotReplaceTheDowntimeOfARoundWithoutAFailover(
      Reason reason, boolean writesResumed, long expectedMicros) {
    model.addTrial(
        "safe",
        Expectation.ZERO_LOSS,
        List.of(
            attempt -> {
              attempt.verdict = Verdict.INCONCLUSIVE;
              attempt.reasons = List.of(reason);
              attempt.conclusive = 0;
              attempt.diagnosis =
                  writesResumed
                      ? Diagnosis.NONE.withTotalDowntimeMillis(List.of(9000L))
                      : Diagnosis.NONE.withUnrecoveredRounds(List.of(1));
            },
            rerun -> rerun.diagnosis = Diagnosis.NONE.withTotalDowntimeMillis(List.of(1000L))));

    assertThat(checkDowntime(100, 6_000_000).valueMicros()).isEqualTo(expectedMicros);
  }

  @Test
  void faultWithoutAMeasurementFails() {
    addTrial(List.of(1L), List.of());
    model.fault = "pause";
    model.addTrial("safe", Expectation.ZERO_LOSS, List.of());

    assertThat(checkDowntime(100, 1000))
        .extracting(ThresholdCheck::passed, ThresholdCheck::valueMicros)
        .containsExactly(false, null);
  }

  private void addTrial(List<Long> downtimesMillis, List<Integer> unrecoveredRounds) {
    model.addTrial(
        attempt ->
            attempt.diagnosis =
                Diagnosis.NONE
                    .withTotalDowntimeMillis(downtimesMillis)
                    .withUnrecoveredRounds(unrecoveredRounds));
  }

  /** The control has no measurement, and must get no check. */
  private ThresholdCheck checkDowntime(int percentile, long limitMicros) {
    model.addTrial("control", Expectation.LOSS, List.of());
    List<ThresholdCheck> checks =
        ThresholdRules.checkThresholds(
            model.listProfiles(),
            List.of(new Threshold("downtime", RoundMetric.DOWNTIME, percentile, limitMicros)));
    assertThat(checks).hasSize(1);
    return checks.get(0);
  }
}
