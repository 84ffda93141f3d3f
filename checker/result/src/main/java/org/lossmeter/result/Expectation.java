package org.lossmeter.result;

import org.lossmeter.common.SnakeCaseLabeled;

/** What a profile is for, which decides how its losses affect the campaign's verdict. */
public enum Expectation implements SnakeCaseLabeled {
  /** The profile is under test: any loss fails the campaign. */
  ZERO_LOSS,
  /** A control: it must lose writes at least once, to show that the faults and the count work. */
  LOSS,
  /** The database drops a listed set of writes, which the count must find exactly. */
  CALIBRATION
}
