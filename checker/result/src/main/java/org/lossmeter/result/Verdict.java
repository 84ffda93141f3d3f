package org.lossmeter.result;

import org.lossmeter.common.SnakeCaseLabeled;

/** The conclusion of a trial or a campaign, in order of precedence. */
public enum Verdict implements SnakeCaseLabeled {
  /** No count can be trusted. */
  INVALID,
  /** At least one acknowledged write is absent from the new primary. */
  LOSS,
  /** No loss was found, but the evidence does not support zero loss. */
  INCONCLUSIVE,
  /** A failover under load kept every write that a client may have seen acknowledged. */
  ZERO_LOSS;

  /** Returns whether the trial counts as one failover of evidence. */
  public boolean isConclusive() {
    return this == LOSS || this == ZERO_LOSS;
  }
}
