package org.lossmeter.result;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Links an attempt to the one whose remaining rounds it runs. The attempt's labels carry it.
 *
 * @param firstSeed the seed of the attempt that ran the first of the rounds
 * @param plannedRounds the {@code fault.count} of that attempt
 */
public record Continuation(long firstSeed, int plannedRounds) {
  private static final String SEED_LABEL = "continues_seed";
  private static final String ROUNDS_LABEL = "planned_rounds";

  /** Returns null for an attempt that continues no other. */
  public static @Nullable Continuation parseLabels(Map<String, String> labels) {
    String seed = labels.get(SEED_LABEL);
    String rounds = labels.get(ROUNDS_LABEL);
    return seed == null || rounds == null
        ? null
        : new Continuation(Long.parseLong(seed), Integer.parseInt(rounds));
  }

  public Map<String, String> toLabels() {
    return Map.of(
        SEED_LABEL, Long.toString(firstSeed), ROUNDS_LABEL, Integer.toString(plannedRounds));
  }
}
