package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.settings.ProcessConfiguration;

class QueueMemoryTest {
  @TempDir Path directory;

  @Test
  void writesKeptForRetriesCauseBackpressureUntilTheyAreAnswered() throws IOException {
    int budgetBytes = 1 << 20;
    ProcessConfiguration configuration =
        SimulatedWorker.createConfiguration(directory, 1, "load.payload_bytes=4096");
    SimulatedWorker simulated =
        new SimulatedWorker(
            SimulatedWorker.changeLoad(directory, configuration, load -> load.withRetries(1)),
            null,
            new QueueBudget(budgetBytes));
    simulated.startLoad();
    simulated.databaseReplies = false;
    simulated.runTicks(1_000);

    long sentCount = simulated.getStatus().sent();
    assertThat(sentCount * 4_096).isLessThan(budgetBytes + 10 * QueueBudget.MIN_QUEUE_BYTES);
    assertThat(simulated.getStatus().slots().skippedBackpressure()).isEqualTo(1_000 - sentCount);
    simulated.database.acknowledgeWrites();
    simulated.runTicks(100);
    assertThat(simulated.getStatus().sent()).isEqualTo(sentCount + 100);
  }
}
