package org.lossmeter.settings;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.lossmeter.settings.reader.FaultReader;

/**
 * The steps of one round: a pure function of the fault's settings, the seed and {@code number}.
 *
 * @param number the {@code fault.replay_round} that repeats this draw
 * @param variants the names of the drawn variants, in order
 * @param targetSeed decides the order of the replicas
 */
public record RoundDraw(int number, List<String> variants, List<FaultStep> steps, long targetSeed) {
  private static final int SIGNIFICANT_DIGITS_BOUND = 1_000;

  public RoundDraw {
    variants = List.copyOf(variants);
    steps = List.copyOf(steps);
  }

  /** {@code round} counts from 1. */
  public static RoundDraw drawRound(TrialSettings settings, int round) {
    int number = Objects.requireNonNullElse(settings.fault().replayRound(), round);
    SplittableRandom random =
        new SplittableRandom(new SplittableRandom(settings.seed()).nextLong() + number).split();
    List<String> variants = new ArrayList<>();
    List<FaultStep> steps = new ArrayList<>();
    drawEntries(settings.fault().schedule().entries(), random, variants, steps);
    if (FaultReader.isPreset(settings.fault().type())) {
      nameSteps(steps);
    }
    return new RoundDraw(
        number,
        variants,
        settings.database().cluster() == null
            ? steps
            : new ClusterSteps(settings).translateSteps(steps),
        number == 1 ? settings.seed() : random.nextInt());
  }

  /** Returns {@code steps} as they are, with the replicas in the order of the first round. */
  public static RoundDraw ofSteps(TrialSettings settings, List<FaultStep> steps) {
    return new RoundDraw(1, List.of(), steps, settings.seed());
  }

  /** The number of a step means nothing to a user who did not write the list. */
  private static void nameSteps(List<FaultStep> steps) {
    Map<String, Integer> counts = new HashMap<>();
    steps.forEach(step -> counts.put(step.name(), 1));
    steps.replaceAll(
        step -> {
          if (!step.name().matches("step-\\d+")) {
            return step;
          }
          String name = step.formatDescription();
          int count = counts.merge(name, 1, Integer::sum);
          return step.withName(count == 1 ? name : name + "." + count);
        });
  }

  private static void drawEntries(
      JsonNode entries, SplittableRandom random, List<String> variants, List<FaultStep> steps) {
    for (JsonNode entry : entries) {
      if (entry.has(FaultSchedule.CHOICE_FIELD)) {
        JsonNode variant = drawVariant(entry.path(FaultSchedule.CHOICE_FIELD), random);
        if (variant.has("name")) {
          variants.add(variant.path("name").asText());
        }
        drawEntries(variant.path("steps"), random, variants, steps);
      } else {
        steps.add(
            FaultSchedule.resolveRanges(
                entry, (minimum, maximum) -> drawValue(minimum, maximum, random)));
      }
    }
  }

  private static JsonNode drawVariant(JsonNode variants, SplittableRandom random) {
    int[] weights =
        variants.valueStream().mapToInt(variant -> variant.path("weight").asInt()).toArray();
    int remaining = random.nextInt(Arrays.stream(weights).sum());
    int index = 0;
    while (remaining >= weights[index]) {
      remaining -= weights[index++];
    }
    return variants.path(index);
  }

  /**
   * The value is uniform on a logarithmic scale, unless {@code minimum} is 0, and has three
   * significant digits.
   */
  private static long drawValue(long minimum, long maximum, SplittableRandom random) {
    double position = random.nextDouble();
    long value =
        Math.round(
            minimum == 0
                ? maximum * position
                : minimum * StrictMath.pow((double) maximum / minimum, position));
    long unit = 1;
    while (value / unit >= SIGNIFICANT_DIGITS_BOUND) {
      unit *= 10;
    }
    return Math.max(minimum, value / unit * unit);
  }
}
