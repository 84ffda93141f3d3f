package org.lossmeter.rules.trial;

import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;

/** The time from {@code startMillis} in which one promotion was the cluster's latest primary. */
public record PrimaryInterval(RoleObservation promotion, long startMillis) {
  public String getNode() {
    return promotion.node();
  }

  /** Returns whether the node had been writable since an earlier time, beside another primary. */
  public boolean isResumed() {
    return startMillis != promotion.millis();
  }

  /**
   * Returns whether this interval, and no other node, acknowledged writes between two of its
   * counters. The acks during a resumed interval may be late replies of an earlier one.
   */
  public boolean hasServedAlone(LoadObservation start, LoadObservation end) {
    long ackCount = end.countAcknowledgedBy(getNode()) - start.countAcknowledgedBy(getNode());
    return !isResumed()
        && ackCount > 0
        && ackCount == end.countAcknowledged() - start.countAcknowledged();
  }
}
