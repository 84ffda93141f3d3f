package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.campaign.AutoRate;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.history.SyntheticHistory;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class RoundLossTest {
  private static final TrialSettings SETTINGS = SettingsLoader.load(null, List.of(), 2);

  private final SyntheticHistory history = new SyntheticHistory(SETTINGS);

  @TempDir Path directory;

  @Test
  void storedLossOutlivesTheAgentAndTheCoordinator() throws IOException {
    storeSegment(history.closeRound(1));
    storeSegment(history.closeRound(6));
    storeSegment(history.closeRound(0));

    assertThat(interruptAttempt().roundLoss()).isEqualTo(new LossBounds(7, 7));
  }

  @Test
  void recordingHoldsTheWritesAndRowsBehindTheLoss() throws IOException {
    storeSegment(history.closeRound(2));
    interruptAttempt();

    Path recording = directory.resolve(TrialFiles.RECORDING);
    assertThat(recording.resolve("outcomes.csv")).content().contains("1,1,500,acknowledged");
    assertThat(recording.resolve("reads.csv")).content().contains("state,1,1,498");
    assertThat(recording.resolve("trial.json")).content().doesNotContain("loss_bounds");
  }

  @Test
  void closedRoundNeverChanges() throws IOException {
    storeSegment(history.closeRound(7));
    Recording clean = new SyntheticHistory(SETTINGS).closeRound(0).recording();
    storeSegment(new HistorySegment(new SegmentId(1, SegmentId.Kind.CLOSED, 9, 9), clean));

    assertThat(interruptAttempt().roundLoss()).isEqualTo(new LossBounds(7, 7));
  }

  @Test
  void damagedArchiveIsNotStored() throws IOException {
    HistorySegment segment = history.closeRound(7);
    byte[] archive = SyntheticHistory.encodeSegment(segment);
    archive[archive.length / 2] ^= 0x55;
    SegmentStore store = new SegmentStore(directory);

    assertThatThrownBy(() -> store.storeChunk(segment.id(), 0, archive))
        .isInstanceOf(DamagedRecordingException.class);
    assertThat(new SegmentStore(directory).getIndex().isNeeded(segment.id())).isTrue();
  }

  @Test
  void attemptWithCleanRoundsHasNoRoundLoss() throws IOException {
    storeSegment(history.closeRound(0));

    assertThat(interruptAttempt().roundLoss()).isNull();
  }

  /** Without a later round, the damage that the restore found may be lost with the machine. */
  @ParameterizedTest
  @CsvSource({"3, 0, 2", "2, 0, 1", "1, 0, 1", "0, 0, 1", "2, 7, 2"})
  void lastCleanRoundIsKeptOnlyIfTheNextOneWasReported(
      int reportedRound, long lostCount, int expectedRoundCount) throws IOException {
    storeSegment(history.closeRound(0));
    storeSegment(history.closeRound(lostCount));
    Invalidity lostAgent = InvalidityRules.describeLostAgents("lost").withMajorityConfirmed(true);

    Invalidity reason = new AttemptDirectory(directory).recordAbort(lostAgent, reportedRound);

    assertThat(abortAttempt(reason).keptRounds()).hasSize(expectedRoundCount);
  }

  @Test
  void keptRoundsHaveTheRateThatTheControllerMeasured() throws IOException {
    TrialSettings planned = SettingsLoader.load(null, List.of("load.rate=auto"), 2);
    storeSegment(new SyntheticHistory(planned.withRate(700)).closeRound(0));

    new AttemptInfo("attempt", Map.of(AutoRate.LIMIT_LABEL, "1000"), planned, Map.of())
        .writeInvalidRecording(directory, InvalidityRules.COORDINATOR_EXIT, List.of());

    assertThat(AttemptReader.readSummary(directory, directory).evidence().measuredRate())
        .isEqualTo(700);
  }

  /** Each call opens the store anew, as a restarted process does. */
  private void storeSegment(HistorySegment segment) throws IOException {
    new SegmentStore(directory)
        .storeChunk(segment.id(), 0, SyntheticHistory.encodeSegment(segment));
  }

  private TrialResult interruptAttempt() throws IOException {
    return abortAttempt(InvalidityRules.COORDINATOR_EXIT);
  }

  private TrialResult abortAttempt(Invalidity reason) throws IOException {
    new AttemptInfo("attempt", Map.of(), SETTINGS, Map.of())
        .writeInvalidRecording(directory, reason, List.of());
    return TrialAnalyzer.analyze(directory.resolve(TrialFiles.RECORDING));
  }
}
