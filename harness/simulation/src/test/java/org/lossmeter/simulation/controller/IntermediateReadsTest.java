package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.observation.ReadObservation;

/** The primary is killed at 10 s and database-2 is promoted at 13 s. Its log is not linear. */
class IntermediateReadsTest {
  private final FakeTrial trial = new FakeTrial();

  IntermediateReadsTest() {
    trial.cluster.linearLog = null;
    trial.electAt(13_000, "database-2", 2);
  }

  @Test
  void repeatsAFailedReadWhileThePrimaryLives() {
    trial.readListener =
        () -> {
          if (trial.readNodes.size() <= 2) {
            throw new IllegalStateException("the connection was reset");
          }
        };
    trial.electAt(17_500, "database-3", 3);

    assertThat(listReadNodes()).containsExactly("database-2", "database-3");
  }

  @Test
  void keepsTheReadOfAPrimaryWhoseFirstAckIsLate() {
    trial.runAt(12_000, () -> trial.worker.capacity = 0);
    trial.runAt(17_000, () -> trial.worker.capacity = 1_000);
    trial.electAt(17_200, "database-3", 3);

    assertThat(listReadNodes()).containsExactly("database-2", "database-3");
  }

  @Test
  void keepsTheReadOfAPrimaryWhoseAcksEndedDuringIt() {
    trial.runAt(13_500, () -> trial.worker.capacity = 0);

    assertThat(listReadNodes()).containsExactly("database-2");
  }

  @Test
  void recordsNoReadOfAnElectionThatServedNoClient() {
    trial.runAt(12_000, () -> trial.worker.capacity = 0);
    trial.electAt(15_000, "database-2", 3);
    trial.runAt(15_000, () -> trial.worker.capacity = 1_000);

    assertThat(trial.runRound().intermediateReads())
        .singleElement()
        .matches(read -> read.startMillis() >= 15_000);
  }

  @Test
  void readsARestartedPrimaryAgain() {
    trial.runAt(15_000, () -> trial.cluster.setPrimary("database-2", 2, "second"));

    assertThat(listReadNodes()).containsExactly("database-2", "database-2");
  }

  @Test
  void recordsNoReadThatTheNextPromotionOverlaps() {
    trial.electAt(13_500, "database-3", 3);

    assertThat(listReadNodes()).containsExactly("database-3");
  }

  @Test
  void recordsNoReadOfAnElectionThatIsObservedAfterItsSuccessor() {
    trial.runAt(12_000, () -> trial.cluster.silentNodes.add("database-2"));
    trial.runAt(13_100, () -> trial.cluster.setPrimary("database-3", 3, "first"));
    trial.runAt(13_500, trial.cluster.silentNodes::clear);
    trial.runAt(17_000, () -> trial.cluster.setReplica("database-2", 3, "database-3"));

    assertThat(listReadNodes()).doesNotContain("database-2");
  }

  private List<String> listReadNodes() {
    return trial.runRound().intermediateReads().stream().map(ReadObservation::node).toList();
  }
}
