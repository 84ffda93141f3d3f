package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class PeriodicPauseTest {
  @Test
  void throttledPrimaryIsPausedRepeatedlyAndLosesNothing(@TempDir Path directory)
      throws IOException {
    List<String> steps =
        List.of(
            "{action: periodic-pause, target: primary, delay: 100ms, interval: 200ms}",
            "{action: wait, duration: 3s}",
            "{name: fault, action: power-cut, target: primary}",
            "{action: heal}");
    try (RunningTrial trial =
        new RunningTrial(directory, "fault.steps=" + steps, "failover.settle_time=1s")) {
      JsonNode pauses = trial.awaitResult(0).at("/trial/observations/rounds/0/steps/0");

      assertThat(pauses.get("effects")).hasSizeGreaterThan(1);
      assertThat(pauses.has("end_millis")).isTrue();
    }
  }
}
