package org.lossmeter.report.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Reason;

class PromotionObstaclesTest {
  private static final Map<String, String> DETAILS =
      Map.of("text", "too far behind", EventKinds.PROMOTION_OBSTACLE, "its lag exceeds the limit");
  private static final List<Event> EVENTS =
      Stream.of("database-3", "database-2", "database-3")
          .map(node -> new Event("agent", EventKinds.SERVER_LOG, node, DETAILS))
          .toList();

  @Test
  void eachReasonIsQuotedOnceWithItsNodes() {
    assertThat(PromotionObstacles.listObstacles(EVENTS, List.of(Reason.NO_PRIMARY)))
        .containsExactly(
            "The failover tool on database-2 and database-3 logged \"too far behind\": its lag exceeds the limit.");
  }

  @Test
  void reasonsAreOmittedAfterAFailover() {
    assertThat(PromotionObstacles.listObstacles(EVENTS, List.of())).isEmpty();
  }
}
