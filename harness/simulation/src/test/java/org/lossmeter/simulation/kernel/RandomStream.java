package org.lossmeter.simulation.kernel;

import java.io.Serial;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The random numbers of one simulated component. Its draws change no other component's. */
public final class RandomStream extends Random {
  @Serial private static final long serialVersionUID = 1;

  RandomStream(long seed) {
    // The first values of Random are correlated for consecutive seeds.
    super(new SplittableRandom(seed).nextLong());
  }

  public boolean drawBoolean(double probability) {
    return nextDouble() < probability;
  }

  /** Returns a duration of up to {@code maxMillis}; short ones are more likely. */
  public long drawNanos(long maxMillis) {
    return (long) (TimeUnit.MILLISECONDS.toNanos(maxMillis) * nextDouble() * nextDouble());
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }
}
