package org.lossmeter.result;

import org.lossmeter.common.SnakeCaseLabeled;

/** Whether a change of settings removes a reproduced loss. No answer depends on it. */
public enum FixDecision implements SnakeCaseLabeled {
  ACCEPTED,
  REJECTED,
  UNDECIDED
}
