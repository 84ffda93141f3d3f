package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class SentinelTest {
  @TempDir Path directory;

  @Test
  void splitBrainLosesOnlyWritesThatTheIsolatedPrimaryAcknowledged() throws IOException {
    AdapterContractTest.assumeInstalled("redis");
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "database.type=redis",
            "failover.manager=sentinel",
            "replication.mode=async",
            "fault.type=split-brain",
            "fault.duration=4s")) {
      long lostCount = trial.awaitResult(3).at("/counts/lost").asLong();

      assertThat(trial.process.readStdout())
          .contains(
              String.format(
                  Locale.ROOT, "database-1 acknowledged %,d of the lost writes", lostCount));
    }
  }
}
