package org.lossmeter.report.diagnosis;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Reason;

/** Quotes a failover tool's own reasons for promoting no node. */
final class PromotionObstacles {
  private PromotionObstacles() {}

  /**
   * Returns one sentence per logged reason; none unless {@code reasons} show a missing failover.
   */
  static List<String> listObstacles(List<Event> events, Collection<Reason> reasons) {
    if (!reasons.contains(Reason.NO_PRIMARY) && !reasons.contains(Reason.NO_FAILOVER)) {
      return List.of();
    }
    Map<String, TreeSet<String>> nodesByObstacle =
        events.stream()
            .filter(event -> event.details().containsKey(EventKinds.PROMOTION_OBSTACLE))
            .collect(
                Collectors.groupingBy(
                    event ->
                        "\"%s\": %s"
                            .formatted(
                                event.details().get("text"),
                                event.details().get(EventKinds.PROMOTION_OBSTACLE)),
                    TreeMap::new,
                    Collectors.mapping(Event::node, Collectors.toCollection(TreeSet::new))));
    return nodesByObstacle.entrySet().stream()
        .map(
            entry ->
                "The failover tool on %s logged %s."
                    .formatted(String.join(" and ", entry.getValue()), entry.getKey()))
        .toList();
  }
}
