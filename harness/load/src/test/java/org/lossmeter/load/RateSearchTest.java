package org.lossmeter.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the search against a primary and a replica that are queues with a fixed capacity. */
class RateSearchTest {
  private static final long MAX_RATE = 60_000;
  private static final long UNLIMITED = 1_000_000;
  private static final int SAMPLES_PER_SECOND = 5;

  private final RateSearch search =
      new RateSearch(MAX_RATE, Duration.ZERO, RateSchedule.UNCHANGED, 0);
  private long elapsedMillis;
  private long sent;
  private long acknowledged;
  private long applied;

  @ParameterizedTest
  @CsvSource({
    "300, 1000000",
    "1500, 1000000",
    "11000, 1000000",
    "50000, 1000000",
    "1000000, 400",
    "1000000, 2900",
    "30000, 9000"
  })
  void leavesHeadroomAndNoBacklog(long primaryCapacity, long replicaCapacity) {
    runSearch(primaryCapacity, replicaCapacity, millis -> false);

    long capacity = Math.min(primaryCapacity, replicaCapacity);
    assertThat(search.getRate()).isBetween(capacity / 4, capacity * 4 / 5);
    assertThat(sent - acknowledged).isLessThanOrEqualTo(search.getRate() / 10);
    assertThat(acknowledged - applied).isLessThan(search.getRate());
    assertThat(elapsedMillis).isLessThan(15_000);
  }

  @Test
  void reachesTheMaximumRateDespiteAShortPause() {
    runSearch(UNLIMITED, UNLIMITED, millis -> millis > 2_600 && millis <= 3_200);

    assertThat(search.getRate()).isEqualTo(MAX_RATE);
    assertThat(search.getSchedule().changes())
        .last()
        .extracting(RateSchedule.Change::rate)
        .isEqualTo(MAX_RATE);
  }

  @Test
  void endsAtTheMinimumRateIfNothingIsAcknowledged() {
    runSearch(UNLIMITED, UNLIMITED, millis -> true);

    assertThat(search.getRate()).isEqualTo(50);
  }

  private void runSearch(long primaryCapacity, long replicaCapacity, LongPredicate isPaused) {
    while (!search.isFinished()) {
      elapsedMillis += 1000 / SAMPLES_PER_SECOND;
      assertThat(elapsedMillis).isLessThanOrEqualTo(RateSearch.TIMEOUT.toMillis());
      sent += search.getRate() / SAMPLES_PER_SECOND;
      if (!isPaused.test(elapsedMillis)) {
        acknowledged = Math.min(sent, acknowledged + primaryCapacity / SAMPLES_PER_SECOND);
      }
      applied = Math.min(acknowledged, applied + replicaCapacity / SAMPLES_PER_SECOND);
      search.acceptSample(
          new RateSearch.Sample(
              elapsedMillis,
              new SlotCounters(sent, sent, 0, 0, 0, 0, acknowledged, 0),
              sent - acknowledged,
              acknowledged,
              applied));
    }
  }
}
