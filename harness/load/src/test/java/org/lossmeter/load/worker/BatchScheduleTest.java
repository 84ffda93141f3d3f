package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchScheduleTest {
  private static final int BATCH_INTERVAL_MILLIS = 15;

  @Test
  void endsBatchesAtMultiplesOfTheIntervalWithoutGroupCommits() {
    assertThat(listBatchEnds(0, 60, millis -> millis % 20 == 10)).containsExactly(0, 15, 30, 45);
  }

  @Test
  void endsABatchAtTheFirstTickAfterEachBurst() {
    assertThat(listBatchEnds(20, 60, millis -> millis % 20 == 10 || millis % 20 == 11))
        .containsExactly(0, 12, 32, 52);
  }

  @Test
  void endsABatchAtOnceIfALateTickFindsOutcomes() {
    BatchSchedule schedule =
        new BatchSchedule(Duration.ofMillis(BATCH_INTERVAL_MILLIS), Duration.ofMillis(20));
    schedule.handleTick(0, 0);

    assertThat(schedule.handleTick(10_000, 0)).isFalse();
    assertThat(schedule.handleTick(18_000, 1_200)).isTrue();
  }

  @Test
  void extendsReservationsWithoutOutcomes() {
    assertThat(listBatchEnds(20, 120, millis -> false)).containsExactly(0, 50, 100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.5, 0.95, 1})
  void boundsTheDelayOfEachOutcomeAndTheBatchRate(double outcomeProbability) {
    Random random = new Random(1);
    List<Integer> outcomeMillis =
        IntStream.range(0, 2_000)
            .filter(millis -> random.nextDouble() < outcomeProbability)
            .boxed()
            .toList();

    NavigableSet<Integer> ends = listBatchEnds(20, 2_100, outcomeMillis::contains);

    assertThat(outcomeMillis)
        .allSatisfy(
            millis ->
                assertThat(ends.ceiling(millis))
                    .isLessThanOrEqualTo(millis + BATCH_INTERVAL_MILLIS / 2));
    assertThat(ends.headSet(ends.last()))
        .allSatisfy(
            millis ->
                assertThat(ends.higher(millis)).isGreaterThan(millis + BATCH_INTERVAL_MILLIS / 2));
  }

  private static NavigableSet<Integer> listBatchEnds(
      int groupCommitMillis, int tickCount, IntPredicate hasOutcome) {
    BatchSchedule schedule =
        new BatchSchedule(
            Duration.ofMillis(BATCH_INTERVAL_MILLIS), Duration.ofMillis(groupCommitMillis));
    NavigableSet<Integer> ends = new TreeSet<>();
    long outcomeCount = 0;
    for (int millis = 0; millis < tickCount; millis++) {
      outcomeCount += hasOutcome.test(millis) ? 1 : 0;
      if (schedule.handleTick(1_000L * millis, outcomeCount)) {
        ends.add(millis);
      }
    }
    return ends;
  }
}
