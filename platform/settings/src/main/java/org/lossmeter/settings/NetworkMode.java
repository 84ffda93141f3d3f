package org.lossmeter.settings;

import org.lossmeter.common.fact.ActionProperties;

/** How link faults act between the processes of the system under test. */
public enum NetworkMode implements Labeled {
  /** A user-space proxy on each link holds, delays or resets its bytes. */
  PROXY,
  /** Each node has a network namespace, and the kernel drops its packets. */
  NAMESPACE;

  /** Returns whether this back end can apply {@code step} to a link between two servers. */
  public boolean supportsStep(FaultStep step) {
    ActionProperties properties = step.describeAction();
    return this == PROXY
        || !properties.affectsLinks()
        || properties.impact() == ActionProperties.Impact.LINK_OUTAGE;
  }
}
