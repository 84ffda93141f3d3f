package org.lossmeter.control;

import java.time.Duration;
import java.util.List;
import org.lossmeter.adapter.NodeStatus;

/**
 * Lets an agent recognize the next promotion: one of {@code nodes} is primary from {@code minTerm}
 * on.
 */
public record PromotionCondition(List<String> nodes, long minTerm) {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  public boolean isMetBy(NodeStatus status) {
    return nodes.contains(status.node()) && status.primary() && status.term() >= minTerm;
  }
}
