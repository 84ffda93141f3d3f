package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.RoundSamples;

class LoadTimelineTest {
  @Test
  void extraAcksOfASaturatingLoadHideNoIdleTime() {
    RoundSamples samples =
        new RoundSamples(
            2_000,
            List.of(
                new LoadSample(
                    "worker-1", 0, 1_000, 100, 100, 0, Map.of("database-1", 900L), false),
                new LoadSample("worker-1", 1_000, 2_000, 100, 100, 0, Map.of(), false)),
            List.of(),
            List.of(),
            Map.of(),
            null);

    assertThat(new LoadTimeline(samples, true).computeUnacknowledgedMillis(0, 2_000))
        .isEqualTo(1_000);
  }
}
