package org.lossmeter.settings;

import org.lossmeter.common.fact.ActionProperties;

/** What an external step must be seen to cause. */
public enum ExpectedEffect implements Labeled {
  /** The role or the process of every target changes. */
  CHANGE(ActionProperties.Impact.UNKNOWN, ActionProperties.Evidence.STATE_CHANGES),
  /** Any node is promoted. */
  PROMOTION(ActionProperties.Impact.UNKNOWN, ActionProperties.Evidence.PROMOTIONS),
  /** Every target falls further behind the primary, or a replica behind a targeted primary. */
  LAG(ActionProperties.Impact.DISRUPTION, ActionProperties.Evidence.LAG);

  private final ActionProperties.Impact impact;
  private final ActionProperties.Evidence evidence;

  ExpectedEffect(ActionProperties.Impact impact, ActionProperties.Evidence evidence) {
    this.impact = impact;
    this.evidence = evidence;
  }

  public ActionProperties describeAction() {
    return new ActionProperties(impact, evidence, /* external= */ true);
  }
}
