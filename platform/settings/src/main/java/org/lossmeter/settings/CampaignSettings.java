package org.lossmeter.settings;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A campaign's trials, and how often each may be rerun after an invalid or inconclusive attempt.
 *
 * @param seed null if the file states none. The trials then have no seeds until {@link #withSeed}
 */
public record CampaignSettings(
    List<PlannedTrial> trials, int maxReruns, AnswerSettings answerSettings, @Nullable Long seed) {
  /** Seeds stay exact in JSON readers that store numbers as doubles. */
  public static final long SEED_BOUND = 1L << 48;

  /** Returns the stated seed, or else a random one. */
  public long chooseSeed() {
    return seed == null ? new SecureRandom().nextLong(SEED_BOUND) : seed;
  }

  public CampaignSettings withSeed(long newSeed) {
    SplittableRandom seeds = new SplittableRandom(newSeed);
    List<PlannedTrial> seeded = new ArrayList<>();
    for (PlannedTrial trial : trials) {
      seeded.add(
          new PlannedTrial(
              trial.profile(),
              trial.settings().withSeed(seeds.nextLong(SEED_BOUND)),
              trial.expectLoss()));
    }
    return new CampaignSettings(List.copyOf(seeded), maxReruns, answerSettings, newSeed);
  }
}
