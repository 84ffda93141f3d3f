package org.lossmeter.rules.campaign;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.apache.commons.statistics.distribution.BetaDistribution;

/** The exact (Clopper-Pearson) one-sided 95% upper bound on the probability of loss. */
public final class ConfidenceBound {

  private static final double CONFIDENCE = 0.95;

  /** Rounding up stays conservative and hides platform differences in the last digits. */
  private static final MathContext PRECISION = new MathContext(6, RoundingMode.CEILING);

  private ConfidenceBound() {}

  public static double computeUpperBound(long failoversWithLoss, long failovers) {
    if (failoversWithLoss == failovers) {
      return 1;
    }
    double bound =
        BetaDistribution.of(failoversWithLoss + 1.0, (double) (failovers - failoversWithLoss))
            .inverseCumulativeProbability(CONFIDENCE);
    // The first rounding keeps an exact value such as 0.95 from being raised by the solver's error.
    return BigDecimal.valueOf(bound).round(new MathContext(10)).round(PRECISION).doubleValue();
  }
}
