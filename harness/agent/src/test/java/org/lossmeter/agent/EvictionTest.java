package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.rules.history.SyntheticHistory;

/** An agent deletes the attempts of a campaign once seven later ones are sealed. */
class EvictionTest extends AgentFixture {
  private static final String INVALID = "1".repeat(16);

  @ParameterizedTest
  @CsvSource({"0, 0, false", "7, 7, false", "7, 5, true", "7, 0, true"})
  void keepsTheCopyOfAnInvalidAttemptThatShowsMoreThanTheManifest(
      long lostCount, long collectedLostCount, boolean expectedKept) throws IOException {
    startAgent();
    api.prepareAttempt(GENERATION, INVALID, SETTINGS, List.of()).join();
    HistorySegment segment = new SyntheticHistory().closeRound(lostCount);
    api.storeSegmentChunk(INVALID, segment.id(), 0, SyntheticHistory.encodeSegment(segment)).join();
    api.stopAttempt(GENERATION, INVALID, /* keepData= */ false).join();
    CampaignManifest.Finding finding =
        new CampaignManifest.Finding(
            "trial", CampaignManifest.Severity.MISSING_ACK, collectedLostCount, 1, null, false);

    api.storeCampaignManifest(
            GENERATION,
            createSealedManifest(0, INVALID)
                .withUncountedAttemptIds(List.of(INVALID))
                .withFindings(collectedLostCount > 0 ? Map.of(INVALID, finding) : Map.of()))
        .join();
    for (int index = 1; index <= 7; index++) {
      api.storeCampaignManifest(GENERATION, createSealedManifest(index, "2".repeat(16))).join();
    }

    assertThat(api.listAttempts().join())
        .extracting(AttemptListing::attemptId)
        .isEqualTo(expectedKept ? List.of(INVALID) : List.of());
  }

  private static CampaignManifest createSealedManifest(int index, String attemptId) {
    return CampaignManifest.createInitial("night-" + index, "plan", Map.of())
        .withGeneration(index + 1)
        .withOpen(false)
        .withCollectedAttemptIds(List.of(attemptId));
  }
}
