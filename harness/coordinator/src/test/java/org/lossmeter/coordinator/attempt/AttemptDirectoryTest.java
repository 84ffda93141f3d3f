package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.rules.history.SyntheticHistory;
import org.lossmeter.rules.trial.InvalidityRules;

class AttemptDirectoryTest {
  private static final Invalidity ERROR = InvalidityRules.describeHarnessError("crash loop");
  private static final Invalidity LOST_AGENT = InvalidityRules.describeLostAgents("no reply");

  @TempDir Path directory;

  @Test
  void exemptReasonNeverReplacesAnotherOne() throws IOException {
    AttemptDirectory attempt = new AttemptDirectory(directory);

    assertThat(attempt.recordAbort(InvalidityRules.COORDINATOR_EXIT, 0))
        .isEqualTo(InvalidityRules.COORDINATOR_EXIT);
    assertThat(attempt.recordAbort(LOST_AGENT, 0)).isEqualTo(LOST_AGENT);
    assertThat(attempt.recordAbort(InvalidityRules.COORDINATOR_EXIT, 0)).isEqualTo(LOST_AGENT);
    assertThat(attempt.recordAbort(ERROR, 0)).isEqualTo(ERROR);
    assertThat(attempt.recordAbort(LOST_AGENT, 0)).isEqualTo(ERROR);
  }

  /** The caller deletes the findings next, so the recording's name must be durable by then. */
  @Test
  void installingARecordingSyncsTheAttemptsDirectory() throws IOException {
    Path attemptPath = Files.createDirectory(directory.resolve("attempt"));
    AttemptDirectory attempt = new AttemptDirectory(attemptPath);
    Path staged = Files.createDirectory(attempt.createStagingPath());
    Path eventFile = directory.resolve("events.jfr");

    try (jdk.jfr.Recording events = new jdk.jfr.Recording()) {
      events.enable("jdk.FileForce").withoutThreshold();
      events.start();
      attempt.installRecording(staged);
      events.dump(eventFile);
    }

    assertThat(attemptPath.resolve(TrialFiles.RECORDING)).isDirectory();
    assertThat(jdk.jfr.consumer.RecordingFile.readAllEvents(eventFile))
        .extracting(event -> event.getString("path"))
        .contains(attemptPath.toString());
  }

  @Test
  void reasonKeepsTheNumberOfRoundsFromItsFirstCollection() throws IOException {
    AttemptDirectory attempt = new AttemptDirectory(directory);
    Invalidity confirmed = LOST_AGENT.withMajorityConfirmed(true);
    attempt.recordAbort(confirmed, 0);
    storeRounds(2);

    assertThat(attempt.recordAbort(confirmed, 0)).isEqualTo(confirmed.withCollectedRounds(0));
    assertThat(attempt.replaceAbort(confirmed.withCollectedRounds(7), 0).collectedRounds())
        .isEqualTo(7);
  }

  /** A coordinator that is killed before its collection leaves only this version. */
  @Test
  void firstStoredReasonAlreadyLimitsTheKeptRounds() throws IOException {
    AttemptDirectory attempt = new AttemptDirectory(directory);
    Invalidity confirmed = LOST_AGENT.withMajorityConfirmed(true);
    storeRounds(2);

    attempt.recordAbort(confirmed, /* reportedRound= */ 2);

    assertThat(attempt.readAbort())
        .contains(confirmed.withCollectedRounds(2).withUnrestoredRound(2));
  }

  @Test
  void collectionRaisesTheLimitThatItStoredItself() throws IOException {
    AttemptDirectory attempt = new AttemptDirectory(directory);
    Invalidity selected = attempt.selectAbort(LOST_AGENT.withMajorityConfirmed(true));
    attempt.replaceAbort(selected, /* reportedRound= */ 3);
    storeRounds(2);

    attempt.replaceAbort(selected, /* reportedRound= */ 3);

    assertThat(attempt.readAbort()).contains(selected.withCollectedRounds(2));
  }

  private void storeRounds(int roundCount) throws IOException {
    SyntheticHistory history = new SyntheticHistory();
    SegmentStore store = new SegmentStore(directory);
    for (int index = 0; index < roundCount; index++) {
      HistorySegment segment = history.closeRound(0);
      store.storeChunk(segment.id(), 0, SyntheticHistory.encodeSegment(segment));
    }
  }
}
