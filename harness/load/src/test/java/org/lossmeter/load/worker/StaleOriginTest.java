package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.recording.Outcome;

/** A failover tool demotes the primary and promotes it again, and closes no connection. */
class StaleOriginTest {
  private SimulatedWorker simulated;
  private SimulatedDatabase database;
  private List<SimulatedDatabase.Connection> initialConnections;

  @BeforeEach
  void startLoad(@TempDir Path directory) throws IOException {
    simulated =
        new SimulatedWorker(
            SimulatedWorker.createConfiguration(directory, 1, "failover.manager=external"));
    database = simulated.database;
    database.processIdentity = "process-1";
    database.originTerm = "1";
    simulated.startLoad();
    runTicks(1_000);
    initialConnections = List.copyOf(database.connections);
  }

  @Test
  void reelectionDuringAGapInTheAcksReplacesEveryConnection() {
    database.originTerm = "2";
    delayAcks(300);

    assertThat(listTerms()).hasSize(10).containsOnly("2");
    assertThat(database.countWrites(Outcome.UNANSWERED)).isZero();
  }

  @Test
  void gapWithoutAReelectionKeepsEveryConnection() {
    delayAcks(300);

    assertThat(database.connections).hasSize(10).isEqualTo(initialConnections);
  }

  @Test
  void refusedCheckIsNoFailureOfTheLoad() {
    database.refusing = true;
    delayAcks(300);

    assertThat(database.connections).isEqualTo(initialConnections);
    assertThat(simulated.getStatus().setupFailure()).isNull();
  }

  @Test
  void reelectionDuringAShortGapReplacesEveryConnection() {
    database.originTerm = "2";
    delayAcks(200);

    KnownIssue.expectFailure(
        "stale-origin-reelection",
        "to contain only",
        () -> assertThat(listTerms()).containsOnly("2"));
  }

  private List<String> listTerms() {
    return database.connections.stream().map(SimulatedDatabase.Connection::getOriginTerm).toList();
  }

  private void delayAcks(int delayMillis) {
    simulated.databaseReplies = false;
    runTicks(delayMillis);
    simulated.databaseReplies = true;
    runTicks(500);
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      simulated.runTicks(1);
      database.finishCloses();
    }
  }
}
