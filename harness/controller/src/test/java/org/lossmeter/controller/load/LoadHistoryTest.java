package org.lossmeter.controller.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.control.LoadSample;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.load.WorkerStatus;

class LoadHistoryTest {
  @ParameterizedTest
  @CsvSource({"9990, false", "9000, true", "0, true"})
  void staleStatusDoesNotHideAStallOfTheOtherWorkers(long statusMillis, boolean expected) {
    LoadHistory history = new LoadHistory(1);
    history.recordStatus("worker-1", createStatus(10_000, true));
    history.recordStatus("worker-2", createStatus(statusMillis, false));

    assertThat(history.areRepliesStalled()).isEqualTo(expected);
    assertThat(history.areRepliesStalled(List.of("worker-1"))).isTrue();
    assertThat(history.areRepliesStalled(List.of("worker-2"))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, true", "200, false"})
  void nearlyIdleWorkerDoesNotHideAStall(long scheduledSlots, boolean expected) {
    LoadHistory history = new LoadHistory(1);
    history.recordStatus("worker-1", createStatus(10_000, true, 2_000));
    history.recordStatus("worker-2", createStatus(10_000, false, scheduledSlots));

    assertThat(history.areRepliesStalled()).isEqualTo(expected);
  }

  private static WorkerStatus createStatus(long elapsedMillis, boolean repliesStalled) {
    return createStatus(elapsedMillis, repliesStalled, 0);
  }

  private static WorkerStatus createStatus(
      long elapsedMillis, boolean repliesStalled, long scheduledSlots) {
    return new WorkerStatus(
        1,
        WorkerStatus.State.RUNNING,
        elapsedMillis,
        scheduledSlots,
        0,
        0,
        0,
        0,
        0,
        0,
        Map.of(),
        0,
        0,
        null,
        null,
        SlotCounters.ZERO,
        0,
        RateSchedule.UNCHANGED,
        null,
        repliesStalled,
        0,
        0);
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
