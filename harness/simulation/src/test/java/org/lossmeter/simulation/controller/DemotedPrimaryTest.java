package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.history.ProbeReply;

/** Commits wait on database-1 from 10 s, and database-2 is promoted at 18 s. */
class DemotedPrimaryTest {
  @ParameterizedTest
  @CsvSource({"patroni, false", "builtin, true"})
  void primaryThatIsNotDemotedNeedsLoadAfterCancelledCommits(String manager, boolean primaryStops) {
    assertThat(listIdleResults(manager, primaryStops)).containsOnly(true);
  }

  @Test
  void demotionAfterCancelledCommitsIsNoIdleTime() {
    assertThat(listIdleResults("patroni", true)).containsOnly(false);
  }

  private static List<Boolean> listIdleResults(String manager, boolean primaryStops) {
    return LongStream.iterate(13_050, millis -> millis < 13_700, millis -> millis + 50)
        .mapToObj(millis -> isIdleAtFault(manager, primaryStops, millis))
        .toList();
  }

  /** Cancelled commits are acknowledged at 13 s, and the last wait ends at {@code endMillis}. */
  private static boolean isIdleAtFault(String manager, boolean primaryStops, long endMillis) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=postgresql",
            "failover.manager=" + manager,
            "fault.steps=[{name: fault, action: link-stall, target: primary, peers: replicas, duration: 10s}]");
    trial.worker.probeReply = ProbeReply.ADMITTED;
    trial.runAt(10_000, () -> trial.worker.capacity = 0);
    trial.runAt(13_010, () -> trial.worker.capacity = 1_000);
    trial.runAt(13_030, () -> trial.worker.capacity = 0);
    trial.runAt(endMillis, () -> trial.worker.probeReply = ProbeReply.SILENT);
    if (primaryStops) {
      trial.runAt(endMillis, () -> trial.cluster.removeNode("database-1"));
    }
    trial.electAt(18_000, "database-2", 2);

    return trial.runAndCheckIdle();
  }
}
