package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.cli.VerdictExitCode;
import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** What every adapter on the class path must do. One whose server is not installed is skipped. */
class AdapterContractTest {
  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("listDatabaseTypes")
  void semiSyncLosesNothingWhenALaggingReplicaIsPromoted(String type) throws IOException {
    JsonNode counts = runReplicaLagTrial(type, "semi-sync", Verdict.ZERO_LOSS);

    assertThat(counts.get("lost").asLong()).isZero();
    assertThat(counts.get("unanswered_absent").asLong()).isPositive();
  }

  @ParameterizedTest
  @MethodSource("listDatabaseTypes")
  void asyncLosesWritesWhenALaggingReplicaIsPromoted(String type) throws IOException {
    assertThat(runReplicaLagTrial(type, "async", Verdict.LOSS).get("lost").asLong()).isPositive();
  }

  static Stream<String> listDatabaseTypes() {
    return ServiceLoader.load(DatabaseAdapter.class).stream()
        .map(provider -> provider.get().getType());
  }

  static void assumeInstalled(String type) {
    TrialSettings settings =
        SettingsLoader.load(null, List.of("database.type=" + type, "fault.type=kill-9"), 2);
    assumeThatCode(() -> Adapters.checkMachine(settings, LocalConfiguration.load(null)))
        .doesNotThrowAnyException();
  }

  /** Checks what holds for every trial, and returns the counts. */
  private JsonNode runReplicaLagTrial(String type, String mode, Verdict expectedVerdict)
      throws IOException {
    assumeInstalled(type);
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "database.type=" + type,
            "replication.mode=" + mode,
            "fault.type=replica-lag",
            "load.rate=400")) {
      JsonNode counts = trial.awaitResult(VerdictExitCode.of(expectedVerdict)).get("counts");
      Recording recording = RecordingReader.read(trial.outputDirectory.resolve("recording"));
      FailoverEvidence failover = recording.trial().failover();

      assertThat(failover.newPrimary()).isNotEqualTo(failover.oldPrimary());
      assertThat(failover.newPrimaryAcknowledged()).isTrue();
      assertThat(counts.get("uncovered_absent").asLong()).isZero();
      assertThat(counts.get("rejected_present").asLong()).isZero();
      assertThat(recording.state().valid().getCardinality())
          .isEqualTo(counts.get("present").asLong());
      assertThat(recording.log().valid().getCardinality())
          .isEqualTo(recording.trial().logReadable() ? counts.get("present").asLong() : 0);
      assertThat(Files.readAllLines(trial.outputDirectory.resolve("recording/anomalies.csv")))
          .as("the header, and no duplicate or corrupt row")
          .hasSize(1);
      trial.assertSecretAbsent(
          Files.readString(trial.outputDirectory.resolve("database.token")).strip());
      return counts;
    }
  }
}
