package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

class DataRetentionTest {
  private static final TrialResult LOSS = createResult(Verdict.LOSS, List.of());
  private static final TrialResult ZERO_LOSS = createResult(Verdict.ZERO_LOSS, List.of());
  private static final TrialResult ANOMALY =
      createResult(Verdict.INCONCLUSIVE, List.of(Reason.ANOMALY));

  @TempDir Path directory;

  @Test
  void keepsOnlyUnexpectedLossesAndAnomalies() throws IOException {
    DataRetention retention = new DataRetention(/* keepAll= */ false, 100);

    assertThat(retention.decideRetention(directory, ZERO_LOSS, false, 1)).isFalse();
    assertThat(retention.decideRetention(directory, LOSS, true, 1)).isFalse();
    assertThat(DataRetention.isKept(directory)).isFalse();
    assertThat(retention.decideRetention(directory, LOSS, false, 1)).isTrue();
    assertThat(retention.decideRetention(directory, ANOMALY, true, 1)).isTrue();
  }

  @Test
  void enforcesBudgetAcrossRestart(@TempDir Path secondDirectory) throws IOException {
    new DataRetention(/* keepAll= */ false, 100).decideRetention(directory, LOSS, false, 60);
    DataRetention restarted = new DataRetention(/* keepAll= */ false, 100);
    restarted.restoreDecision(directory);

    assertThat(restarted.decideRetention(secondDirectory, LOSS, false, 60)).isFalse();
    assertThat(restarted.decideRetention(secondDirectory, LOSS, false, 30)).isTrue();
  }

  @Test
  void ignoresBudgetWhenAskedToKeepAll() throws IOException {
    assertThat(
            new DataRetention(/* keepAll= */ true, 0)
                .decideRetention(directory, ZERO_LOSS, false, 60))
        .isTrue();
  }

  private static TrialResult createResult(Verdict verdict, List<Reason> reasons) {
    return Json.getMapper()
        .convertValue(Map.of("verdict", verdict, "reasons", reasons), TrialResult.class);
  }
}
