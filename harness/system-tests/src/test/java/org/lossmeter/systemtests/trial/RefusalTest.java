package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "load.rtae=5 | load.rate",
        "replication.mode=fast | semi-sync",
        "database.type=oracle | builtin",
        "load={duration: 168h, payload_bytes: 16000} | disk",
      })
  void refusesBeforeAnythingStarts(String setting, String expectedText) throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, setting)) {
      assertThat(trial.process.awaitExit(2).readStderr()).contains(expectedText);
      assertThat(trial.outputDirectory).doesNotExist();
    }
  }

  @Test
  void leavesANonEmptyOutputDirectoryUntouched() throws Exception {
    Path existingFile =
        Files.writeString(
            Files.createDirectory(directory.resolve("out")).resolve("result.json"), "earlier");
    try (RunningTrial trial = new RunningTrial(directory)) {
      assertThat(trial.process.awaitExit(2).readStderr()).contains("not empty");
      assertThat(existingFile).hasContent("earlier");
    }
  }
}
