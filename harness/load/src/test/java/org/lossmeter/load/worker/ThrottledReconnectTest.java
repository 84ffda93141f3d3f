package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.recording.Outcome;

class ThrottledReconnectTest {
  private SimulatedWorker simulated;

  @BeforeEach
  void exceedTimeouts(@TempDir Path directory) throws IOException {
    simulated =
        new SimulatedWorker(
            SimulatedWorker.createConfiguration(directory, 1, "load.timeout=1s", "load.rate=20"));
    simulated.startLoad();
    simulated.databaseReplies = false;
    simulated.database.throttlingReconnects = true;
    runTicks(15_000);
  }

  @Test
  void lastConnectionObservesTheAcksOfADemotion() {
    assertThat(simulated.database.connections).hasSize(1);

    simulated.database.acknowledgeWrites();

    assertThat(simulated.getStatus().acknowledged()).isPositive();
  }

  @Test
  void admittedProbeCarriesTheLoadAndOpensNoFurtherConnection() {
    SimulatedDatabase database = simulated.database;
    database.remainingAdmissionCount = 1;
    int throttledCount = database.throttledCount;

    while (database.remainingAdmissionCount > 0) {
      runTicks(1);
    }

    assertThat(database.throttledCount).isEqualTo(throttledCount);
    SimulatedDatabase.Connection admitted = database.connections.get(1);
    runTicks(900);
    assertThat(database.connections).containsExactly(admitted);
    database.acknowledgeWrites();
    assertThat(simulated.getStatus().acknowledged()).isPositive();
  }

  @Test
  void lastConnectionFollowsAFailover() {
    SimulatedDatabase.Connection last = simulated.database.connections.get(0);
    simulated.database.throttlingReconnects = false;
    simulated.database.primary = "database-2";

    runTicks(500);

    assertThat(simulated.database.connections).hasSize(10).doesNotContain(last);
  }

  @Test
  void lastConnectionDoesNotDelayTheStop() {
    CompletableFuture<WorkerStatus> stopped = simulated.worker.stopLoad();

    runTicks(500);

    assertThat(stopped).isCompleted();
    assertThat(simulated.database.countWrites(Outcome.UNCOVERED)).isZero();
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      simulated.runTicks(1);
      simulated.database.finishCloses();
    }
  }
}
