package org.lossmeter.result;

import org.lossmeter.common.SnakeCaseLabeled;

/** Whether any profile, such as a control, showed that a fault can expose loss. Strongest first. */
public enum ControlProof implements SnakeCaseLabeled {
  PROVEN,
  CONTROL_LOST_NOTHING,
  NO_CONTROL
}
