package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.rules.trial.LoadRules;

/**
 * Finds since when a primary's commit has waited for its replicas. That distinguishes a partitioned
 * primary from an idle one.
 */
final class UnconfirmedCommitWatch {
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

  private final TrialContext context;
  private final NavigableMap<Long, OptionalLong> commitByReplyMillis = new TreeMap<>();
  private boolean queryPending;

  UnconfirmedCommitWatch(TrialContext context) {
    this.context = context;
  }

  /** Does not wait for the reply. A failed query records nothing. */
  void queryPrimary() {
    List<NodeStatus> primaries =
        context.monitor().listStatuses().stream().filter(NodeStatus::primary).toList();
    if (queryPending || primaries.size() != 1) {
      return;
    }
    queryPending = true;
    context
        .timers()
        .awaitReply(context.cluster().findUnconfirmedCommit(primaries.get(0).node()), QUERY_TIMEOUT)
        .thenAccept(commit -> commitByReplyMillis.put(context.clock().getMillis(), commit))
        .whenComplete((unused, failure) -> queryPending = false);
  }

  /**
   * Returns the first time from which commits waited without any confirmation until {@code
   * endMillis}, or else {@code endMillis}.
   */
  long findWaitStartMillis(long endMillis) {
    NavigableMap<Long, OptionalLong> replies = commitByReplyMillis.headMap(endMillis, true);
    Map.Entry<Long, OptionalLong> last = replies.lastEntry();
    // Fencing can end the waits just before the role changes.
    while (last != null
        && last.getValue().isEmpty()
        && endMillis - last.getKey() <= LoadRules.MAX_IDLE_MILLIS) {
      replies = replies.headMap(last.getKey(), false);
      last = replies.lastEntry();
    }
    if (last == null
        || last.getValue().isEmpty()
        || endMillis - last.getKey() > ExternalEffectWatch.MAX_SAMPLE_GAP_MILLIS) {
      return endMillis;
    }
    OptionalLong commit = last.getValue();
    return replies.descendingMap().entrySet().stream()
        .takeWhile(reply -> reply.getValue().equals(commit))
        .mapToLong(Map.Entry::getKey)
        .reduce(endMillis, Math::min);
  }
}
