package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
@Tag("postgresql")
class PatroniRestoreTest {
  @Test
  void restoreReportsANodeThatPatroniCannotStart(@TempDir Path directory) throws Exception {
    String[] settings =
        "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s failover.deadline=30s load.rate=100 load.duration=10s load.on_timeout=close fault.count=2 fault.varied=false"
            .split(" ");
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      ProcessHandle primary = Objects.requireNonNull(trial.awaitLoad().get("database-1"));
      List<Path> walSegments;
      try (Stream<Path> attempts = Files.list(trial.outputDirectory.resolve("data/attempts"));
          Stream<Path> files =
              Files.list(
                  attempts.findAny().orElseThrow().resolve("data/database-1/server/data/pg_wal"))) {
        walSegments = files.filter(Files::isRegularFile).toList();
      }
      trial.process.waitUntil(() -> !primary.isAlive());
      for (Path segment : walSegments) {
        Files.deleteIfExists(segment);
      }

      assertThat(trial.awaitResult(5).get("reason_details").toString())
          .contains("database-1 did not start on its own files");
    }
  }
}
