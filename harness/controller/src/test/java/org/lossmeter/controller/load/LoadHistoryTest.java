package org.lossmeter.controller.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.control.LoadSample;
import org.lossmeter.load.WorkerStatus;

class LoadHistoryTest {

  @Test
  void samplesBeginWhenTheLastWorkerHasReplied() {
    LoadHistory history = new LoadHistory(1);
    WorkerStatus status =
        Json.getMapper()
            .convertValue(Map.of("incarnation", 1, "acknowledged", 6_000_000), WorkerStatus.class);
    history.recordStatus("worker-1", status);
    history.recordSample(200_000);
    history.recordStatus("worker-2", status);
    history.recordSample(200_500);
    history.recordStatus("worker-2", status);
    history.recordSample(201_000);

    assertThat(history.getSamples())
        .extracting(LoadSample::acknowledged)
        .containsExactly(12_000_000L, 12_000_000L);
  }

  @Test
  void samplesOfALongTrialAreBoundedAndCoverAllOfIt() {
    LoadHistory history = new LoadHistory(1);
    for (long millis = 0; millis <= 3_600_000; millis += 250) {
      history.recordSample(millis);
    }

    List<LoadSample> samples = history.getSamples();
    assertThat(samples).hasSizeBetween(300, 600);
    assertThat(
            IntStream.range(1, samples.size())
                .mapToLong(
                    index ->
                        samples.get(index).elapsedMillis()
                            - samples.get(index - 1).elapsedMillis()))
        .allMatch(gapMillis -> gapMillis < 15_000);
  }
}
