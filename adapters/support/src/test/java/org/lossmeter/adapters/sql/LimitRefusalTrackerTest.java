package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.ConnectionLimitException;

class LimitRefusalTrackerTest {
  @ParameterizedTest
  @CsvSource({
    "primary limit delay limit, 1",
    "primary limit replica replica, 1",
    "primary limit unreachable unreachable, 1",
    "primary limit limit primary delay limit primary unreachable, 0",
    "primary replica limit delay limit, 0",
    "limit delay limit, 0"
  })
  void reportsOnlyRefusalsThatCanHideAnAck(String events, int expectedCount) {
    AtomicLong clockNanos = new AtomicLong();
    LimitRefusalTracker tracker =
        new LimitRefusalTracker(error -> error.getMessage().equals("limit"), clockNanos::get);
    int reportCount = 0;

    for (String event : events.split(" ", -1)) {
      try {
        switch (event) {
          case "primary", "replica" -> tracker.recordRole(event.equals("primary"));
          case "delay" -> clockNanos.addAndGet(LimitRefusalTracker.MAX_REFUSAL_NANOS + 1);
          default -> tracker.recordConnectFailure(new SQLException(event));
        }
      } catch (ConnectionLimitException e) {
        reportCount++;
      }
    }

    assertThat(reportCount).isEqualTo(expectedCount);
  }
}
