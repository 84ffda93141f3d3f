package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.control.KeptData;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.report.TrialFiles;

class PruneCheckTest {
  private static final String ATTEMPT_ID = "1".repeat(16);

  @TempDir Path directory;

  @Test
  void localAttemptIsUncollectedUntilItHasARecordingAndNoMark() throws IOException {
    KeptData data = createData(Map.of("trial", "first", "attempt", "1"));
    AttemptDirectory attempt =
        new AttemptDirectory(new AttemptKey("first", 1, ATTEMPT_ID).resolveDirectory(directory));
    assertThat(PruneCheck.isUncollected(directory, data)).isTrue();

    Files.createDirectories(attempt.path().resolve(TrialFiles.RECORDING));
    attempt.markUnobserved();
    assertThat(PruneCheck.isUncollected(directory, data)).isTrue();

    attempt.markObserved();
    assertThat(PruneCheck.isUncollected(directory, data)).isFalse();
  }

  @Test
  void noCoordinatorWillCollectASingleTrial() {
    assertThat(PruneCheck.isUncollected(directory, createData(Map.of()))).isFalse();
  }

  private static KeptData createData(Map<String, String> labels) {
    return new KeptData(ATTEMPT_ID, labels, Duration.ZERO, 0, 0);
  }
}
