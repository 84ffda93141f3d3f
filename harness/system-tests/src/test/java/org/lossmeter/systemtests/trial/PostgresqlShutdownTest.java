package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
@Tag("postgresql")
class PostgresqlShutdownTest {
  /** A fast shutdown ends the WAL senders only after the standbys have all WAL. */
  @Test
  void gracefulShutdownLosesNothingUnderAsync(@TempDir Path directory) throws Exception {
    String[] settings =
        "database.type=postgresql replication.mode=async load.rate=200 fault.type=graceful-shutdown"
            .split(" ");
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      assertThat(trial.awaitResult(0).at("/counts/lost").asLong(-1)).isZero();
      assertThat(trial.outputDirectory.resolve("logs/database-1/output.log"))
          .content()
          .contains("received fast shutdown request");
    }
  }
}
