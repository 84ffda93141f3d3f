package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class RedisLoadTest {
  @ParameterizedTest
  @CsvSource({
    "redis, seed=1,",
    "valkey, seed=1,",
    "redis, replication.mode=semi-sync, WAIT 1 0",
    "redis, replication.mode=sync, WAIT 2 0",
    "redis, load.wait_for_fsync=true, WAITAOF 1 0 0"
  })
  void shouldAwaitReplicasOnlyIfTheModeIsStated(
      String type, String override, String expectedConfirmation) {
    TrialSettings settings =
        SettingsLoader.load(null, List.of("database.type=" + type, override), 2);
    TrialSettings rerun = SettingsLoader.load(null, SettingsLoader.formatOverrides(settings), 2);

    assertThat(
            new RedisAdapter()
                .describeCommitContract(settings, new ServerObservation("", "", new TreeMap<>())))
        .isEqualTo(new CommitContract(expectedConfirmation, null, false, 0));
    assertThat(rerun.replication()).isEqualTo(settings.replication());
  }

  @Test
  void shouldLocateAMisspelledType(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("trial.yaml"), "seed: 1\ndatabase.type: reddis");

    assertThatThrownBy(() -> SettingsLoader.load(file, List.of(), 2))
        .hasMessageContainingAll("trial.yaml", "line 2", "reddis", "one of redis, valkey");
  }
}
