package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.rules.trial.InvalidityRules;

class AttemptDirectoryTest {
  private static final Invalidity ERROR = InvalidityRules.describeHarnessError("crash loop");
  private static final Invalidity LOST_AGENT = InvalidityRules.describeLostAgents("no reply");

  @TempDir Path directory;

  @Test
  void exemptReasonNeverReplacesAnotherOne() throws IOException {
    AttemptDirectory attempt = new AttemptDirectory(directory);

    assertThat(attempt.recordAbort(InvalidityRules.COORDINATOR_EXIT))
        .isEqualTo(InvalidityRules.COORDINATOR_EXIT);
    assertThat(attempt.recordAbort(LOST_AGENT)).isEqualTo(LOST_AGENT);
    assertThat(attempt.recordAbort(InvalidityRules.COORDINATOR_EXIT)).isEqualTo(LOST_AGENT);
    assertThat(attempt.recordAbort(ERROR)).isEqualTo(ERROR);
    assertThat(attempt.recordAbort(LOST_AGENT)).isEqualTo(ERROR);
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
  void reasonKeepsTheNumberOfRoundsFromItsFirstCollection(@TempDir Path path) throws IOException {
    AttemptDirectory attempt = new AttemptDirectory(path);
    Invalidity confirmed = attempt.recordAbort(LOST_AGENT.withMajorityConfirmed(true));

    attempt.recordCollectedRounds(confirmed, 0);

    assertThat(attempt.recordAbort(confirmed)).isEqualTo(confirmed.withCollectedRounds(0));
    assertThat(attempt.recordCollectedRounds(confirmed.withCollectedRounds(7), 0).collectedRounds())
        .isEqualTo(7);
  }
}
