package org.lossmeter.controller.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lossmeter.control.LoadSample;

class LoadHistoryTest {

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
