package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.FileTransfer;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.TrialRecord;

class RecordingStoreTest extends AgentFixture {
  @BeforeEach
  void prepareAttempt() throws IOException {
    startAgent();
    api.prepareAttempt(GENERATION, ATTEMPT_ID, SETTINGS, List.of()).join();
  }

  @Test
  void servesRecordingOfSeveralChunksAfterRestartWithDamagedState() throws IOException {
    String detail = "x".repeat(2 * FileTransfer.CHUNK_BYTES);
    String checksums = stageRecording(detail);
    api.commitRecording(ATTEMPT_ID, checksums).join();
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    Path attempts = getDataDirectory().resolve("attempts");
    Files.createDirectories(attempts.resolve(ATTEMPT_ID).resolve("private"));
    Files.writeString(attempts.resolve(ATTEMPT_ID).resolve("private/attempt.json"), "{");
    Files.createFile(attempts.resolve("unrelated"));

    restartAgent();

    assertThat(api.listAttempts().join())
        .containsExactly(
            new AttemptListing(
                ATTEMPT_ID, null, false, RecordingWriter.computeDigest(checksums), false, null));
    Path fetched = directory.resolve("fetched");
    client.fetchRecording(ATTEMPT_ID, fetched).join();
    assertThat(RecordingReader.read(fetched).trial().invalidity().detail()).isEqualTo(detail);
  }

  @Test
  void agentStartsBesideADamagedChecksumFile() throws IOException {
    String checksums = stageRecording("damaged");
    api.commitRecording(ATTEMPT_ID, checksums).join();
    Files.write(
        getDataDirectory().resolve(Path.of("attempts", ATTEMPT_ID, "recording", "SHA256SUMS")),
        new byte[] {(byte) 0xb1},
        StandardOpenOption.WRITE);

    restartAgent();

    assertThat(api.listAttempts().join()).hasSize(1);
    assertThatThrownBy(client.fetchRecording(ATTEMPT_ID, directory.resolve("fetched"))::join)
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void firstCommitWinsAndIsIdempotent() throws IOException {
    String first = stageRecording("first");
    String second = stageRecording("second");

    api.commitRecording(ATTEMPT_ID, first).join();
    api.commitRecording(ATTEMPT_ID, first).join();

    assertThatThrownBy(api.commitRecording(ATTEMPT_ID, second)::join)
        .hasMessageContaining("is refused");
  }

  @Test
  void refusesCommitOfDamagedFiles() throws IOException {
    String checksums = stageRecording("detail");
    api.stageChunk(
            ATTEMPT_ID, RecordingWriter.computeDigest(checksums), "trial.json", 0, new byte[1])
        .join();

    assertThatThrownBy(api.commitRecording(ATTEMPT_ID, checksums)::join)
        .hasMessageContaining("trial.json");
    assertThat(api.getAttempt(ATTEMPT_ID).join().committedDigest()).isNull();
  }

  @Test
  void refusesCommitAfterStop() throws IOException {
    String checksums = stageRecording("detail");
    api.stopAttempt(GENERATION, ATTEMPT_ID, false).join();
    restartAgent();

    assertThatThrownBy(api.commitRecording(ATTEMPT_ID, checksums)::join)
        .hasMessageContaining("has been stopped");
  }

  private String stageRecording(String detail) throws IOException {
    TrialRecord trial =
        new TrialRecord(
            TrialRecord.FORMAT_VERSION,
            BuildInfo.getVersion(),
            ATTEMPT_ID,
            Map.of(),
            "none",
            1,
            Json.getMapper().valueToTree(SETTINGS),
            Map.of(),
            new Invalidity(Reason.HARNESS_FAILED, detail),
            null,
            null,
            null,
            null,
            false,
            null,
            /* roundLogsComplete= */ false,
            null);
    Path source = Files.createTempDirectory(directory, "recording");
    String checksums =
        RecordingWriter.writeFiles(Recording.createInvalid(trial, List.of()), source);
    client.stageRecording(ATTEMPT_ID, source, checksums).join();
    return checksums;
  }
}
