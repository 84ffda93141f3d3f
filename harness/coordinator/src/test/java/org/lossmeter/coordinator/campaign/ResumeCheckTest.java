package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.UsageException;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.Verdict;

class ResumeCheckTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"LOSS", "INVALID"})
  void refusesDeletedAttemptThatMayHaveLostWritesUnlessAgentHoldsIt(Verdict verdict)
      throws IOException {
    publishDeletedAttempt(verdict);

    assertThatThrownBy(() -> ResumeCheck.requirePublishedAttempts(directory, Set.of()))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll(AttemptSummaries.DIRECTORY, "could hide a loss");
    assertThatNoException()
        .isThrownBy(
            () -> ResumeCheck.requirePublishedAttempts(directory, Set.of(AttemptSummaries.DIGEST)));
  }

  @Test
  void refusesDeletedAttemptWithUncoveredRound() throws IOException {
    RoundTally rounds = new RoundTally(100, 99, 0, 0, 0, 0, 1, 0, 1);
    publishDeletedAttempt(
        AttemptSummaries.createSummary(
            Verdict.INCONCLUSIVE,
            new AttemptEvidence(
                false, 0, true, false, false, rounds, null, 0, null, 0, 0, null, false, null, null,
                false)));

    assertThatThrownBy(() -> ResumeCheck.requirePublishedAttempts(directory, Set.of()))
        .hasMessageContaining("could hide a loss");
  }

  @Test
  void acceptsDeletedAttemptThatLostNothing() throws IOException {
    publishDeletedAttempt(Verdict.ZERO_LOSS);

    assertThatNoException()
        .isThrownBy(() -> ResumeCheck.requirePublishedAttempts(directory, Set.of()));
  }

  private void publishDeletedAttempt(Verdict verdict) throws IOException {
    publishDeletedAttempt(AttemptSummaries.createSummary(verdict));
  }

  private void publishDeletedAttempt(AttemptSummary attempt) throws IOException {
    TrialQueue queue =
        new TrialQueue(CampaignPlanTest.loadPlan("{faults: [pause], profiles: {a: {}}}"));
    queue.recordResult(new AttemptKey("0001-a-pause", 1, "id"), attempt);
    CampaignFiles.writeJson(
        directory, queue.buildResult(new CampaignInfo("night", Instant.EPOCH.toString())));
  }
}
