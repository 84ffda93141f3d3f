package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.report.DataFiles;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.InvalidityRules;

class DataRetentionTest {
  private static final TrialResult LOSS = createResult(Verdict.LOSS, List.of());
  private static final TrialResult ZERO_LOSS = createResult(Verdict.ZERO_LOSS, List.of());
  private static final TrialResult ANOMALY =
      createResult(Verdict.INCONCLUSIVE, List.of(Reason.ANOMALY));

  @TempDir Path directory;

  @Test
  void keepsOnlyUnexpectedLossesAndAnomalies() throws IOException {
    DataRetention retention = new DataRetention(/* keepAll= */ false, 100);

    assertThat(retention.decideRetention(directory, ZERO_LOSS, false, createSizes(1))).isEmpty();
    assertThat(retention.decideRetention(directory, LOSS, true, createSizes(1))).isEmpty();
    assertThat(directory).isEmptyDirectory();
    assertThat(retention.decideRetention(directory, LOSS, false, createSizes(1))).isNotEmpty();
    assertThat(retention.decideRetention(directory, ANOMALY, true, createSizes(1))).isNotEmpty();
  }

  @Test
  void keepsTheDataOfAnInvalidAttemptWhoseRoundFoundAnAnomaly() throws IOException {
    RoundFindings round =
        new RoundFindings(
            1,
            true,
            1,
            1,
            0,
            0,
            LossBounds.ZERO,
            List.of(Reason.ANOMALY),
            List.of("a duplicate row"),
            List.of());
    TrialResult invalid =
        TrialResult.createInvalid(InvalidityRules.COORDINATOR_EXIT, null, List.of(round));

    assertThat(
            new DataRetention(/* keepAll= */ false, 100)
                .decideRetention(directory, invalid, false, createSizes(1)))
        .isNotEmpty();
  }

  @Test
  void enforcesBudgetAcrossRestart(@TempDir Path secondDirectory) throws IOException {
    new DataRetention(/* keepAll= */ false, 100)
        .decideRetention(directory, LOSS, false, createSizes(60));
    DataRetention restarted = new DataRetention(/* keepAll= */ false, 100);
    restarted.restoreDecision(directory);

    assertThat(restarted.decideRetention(secondDirectory, LOSS, false, createSizes(60))).isEmpty();
    assertThat(DataRetention.isKept(secondDirectory)).isFalse();
    assertThat(restarted.decideRetention(secondDirectory, LOSS, false, createSizes(30)))
        .isNotEmpty();
  }

  @Test
  void keepsAckingNodeAndLedgerOfFullSizeLossAndNamesTheRest() throws IOException {
    long nodeBytes = 7_400_000_000L;
    Map<String, Long> sizes =
        Map.of(
            "database-1",
            nodeBytes,
            "database-2",
            nodeBytes,
            "database-3",
            nodeBytes,
            "ledger-1",
            300_000_000L,
            "worker-1",
            0L);

    new DataRetention(/* keepAll= */ false, 10_000_000_000L)
        .decideRetention(directory, LOSS, false, sizes);

    assertThat(String.join(" ", DataFiles.describeRetention(directory)))
        .contains(
            "Kept the data of database-2, ledger-1 (7.7 GB)",
            "Dropped the data of database-1, database-3 (14.8 GB)");
  }

  @Test
  void ignoresBudgetWhenAskedToKeepAll() throws IOException {
    assertThat(
            new DataRetention(/* keepAll= */ true, 0)
                .decideRetention(directory, ZERO_LOSS, false, createSizes(60)))
        .isNotEmpty();
  }

  private static Map<String, Long> createSizes(long bytes) {
    return Map.of("database-1", bytes);
  }

  private static TrialResult createResult(Verdict verdict, List<Reason> reasons) {
    return Json.getMapper()
        .convertValue(
            Map.of(
                "verdict",
                verdict,
                "reasons",
                reasons,
                "round_findings",
                List.of(),
                "lost_by_node",
                Map.of("database-2", 1)),
            TrialResult.class);
  }
}
