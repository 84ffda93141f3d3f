package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.result.Verdict;

/** Runs {@code -Dtrial.seeds} seeds from {@code -Dtrial.firstSeed} on. */
class TrialSimulationTest {
  private static final long FIRST_SEED = Long.getLong("trial.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("trial.seeds", 1_000);
  private static final int MAX_SEEDS_PER_MUTATION = 5_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void satisfiesEveryInvariant(boolean severalRounds) {
    List<AssertionError> failures = new CopyOnWriteArrayList<>();
    List<TrialSimulation.Summary> summaries =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .mapToObj(
                seed -> {
                  try {
                    return TrialSimulation.runSeed(seed, severalRounds, TrialMutation.NONE);
                  } catch (AssertionError failure) {
                    System.out.println(failure.getMessage());
                    failures.add(failure);
                    return null;
                  }
                })
            .filter(Objects::nonNull)
            .toList();

    Map<Verdict, Long> verdictCounts =
        countValues(summaries.stream().map(TrialSimulation.Summary::verdict));
    System.out.printf(
        "%d trials: %d events, %d acks, %d promotions%nverdicts: %s%nreasons: %s%nrounds: %s%n",
        SEED_COUNT,
        summaries.stream().mapToLong(TrialSimulation.Summary::eventCount).sum(),
        summaries.stream().mapToLong(TrialSimulation.Summary::ackCount).sum(),
        summaries.stream().mapToLong(TrialSimulation.Summary::promotionCount).sum(),
        verdictCounts,
        countValues(summaries.stream().flatMap(summary -> summary.reasons().stream())),
        countValues(summaries.stream().flatMap(summary -> summary.roundVerdicts().stream())));
    if (!failures.isEmpty()) {
      throw failures.get(0);
    }
    for (Verdict verdict : Verdict.values()) {
      assertThat(verdictCounts.getOrDefault(verdict, 0L))
          .as("trials with verdict %s", verdict)
          .isGreaterThanOrEqualTo(SEED_COUNT / 50);
    }
  }

  @Test
  void repeatsTheSameTrialForTheSameSeed() {
    for (long seed = 0; seed < 30; seed++) {
      assertThat(TrialSimulation.runSeed(seed, seed >= 20, TrialMutation.NONE))
          .isEqualTo(TrialSimulation.runSeed(seed, seed >= 20, TrialMutation.NONE));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ACCEPT_IDLE_PRIMARY, ZERO_LOSS_NEEDS_LOAD",
    "READ_BEFORE_REACTION, LOSS_IS_WITHIN_BOUNDS",
    "ACCEPT_RECOVERY_AS_FAILOVER, ZERO_LOSS_NEEDS_FAILOVER",
    "LIFT_EFFECTS_AFTER_LAST_STEP, EFFECT_LASTS_UNTIL_REACTION",
    "IGNORE_FAILBACK, ZERO_LOSS_HOLDS_ON_EVERY_PRIMARY",
    "TAKE_CURSOR_LATE, LOST_WRITE_WAS_MISSING"
  })
  void detectsMutation(TrialMutation mutation, TrialInvariant expectedViolation) {
    boolean severalRounds = mutation == TrialMutation.TAKE_CURSOR_LATE;
    long failingSeed =
        LongStream.range(0, MAX_SEEDS_PER_MUTATION)
            .filter(
                seed ->
                    String.valueOf(
                            catchThrowable(
                                () -> TrialSimulation.runSeed(seed, severalRounds, mutation)))
                        .contains(expectedViolation.name()))
            .findFirst()
            .orElseThrow(() -> new AssertionError("no seed violates " + expectedViolation));
    System.out.println(mutation + ": seed " + failingSeed + " violates " + expectedViolation);

    assertThat(
            catchThrowable(
                () -> TrialSimulation.runSeed(failingSeed, severalRounds, TrialMutation.NONE)))
        .isNull();
  }

  private static <T> Map<T, Long> countValues(Stream<T> values) {
    return values.collect(
        Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
  }
}
