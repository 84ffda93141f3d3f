package org.lossmeter.result;

import org.lossmeter.common.SnakeCaseLabeled;

/** Whether zero loss can be promised for a profile under test. */
public enum Answer implements SnakeCaseLabeled {
  YES,
  NOT_YET,
  NO;

  /** The loss probability bound that a yes requires unless the user chooses another. */
  public static final double DEFAULT_TARGET = 0.01;

  /** The lowest supported target, which takes at least 320,000 failovers without loss. */
  public static final double MIN_TARGET = 1e-5;
}
