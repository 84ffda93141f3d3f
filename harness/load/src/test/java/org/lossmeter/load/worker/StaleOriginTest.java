package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
  void refusedCheckIsRetriedWithABackoff() {
    int initialLoginCount = database.loginCount;
    database.originTerm = "2";
    database.refusing = true;
    delayAcks(300);
    runTicks(3_000);
    assertThat(database.loginCount - initialLoginCount).isLessThan(10);

    database.refusing = false;
    runTicks(1_500);

    assertThat(listTerms()).hasSize(10).containsOnly("2");
  }

  @Test
  void checkThatReachesAnotherNodeIsRetried() {
    database.originTerm = "2";
    database.proxiedNode = Optional.of("database-2");
    delayAcks(300);
    database.proxiedNode = Optional.empty();
    runTicks(1_500);

    assertThat(listTerms()).hasSize(10).containsOnly("2");
  }

  @Test
  void recurringChecksShareAConnectionAndDetectAReelection() {
    int initialLoginCount = database.loginCount;
    for (int index = 0; index < 10; index++) {
      delayAcks(300);
    }
    assertThat(database.loginCount - initialLoginCount).isEqualTo(2);

    database.originTerm = "2";
    delayAcks(300);

    assertThat(listTerms()).hasSize(10).containsOnly("2");
  }

  @Test
  void failedTermQueryFallsBackToANewConnection() {
    delayAcks(300);
    delayAcks(300);
    database.failsTermQueries = true;
    database.originTerm = "2";
    delayAcks(300);

    assertThat(listTerms()).hasSize(10).containsOnly("2");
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

  /** Omits a connection that only checks the term. */
  private List<String> listTerms() {
    return database.connections.stream()
        .filter(connection -> connection.flushCount > 0)
        .map(SimulatedDatabase.Connection::getOriginTerm)
        .toList();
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
