package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.control.KeptData;

class DataLimitTest extends AgentFixture {
  private static final String OLD_ID = "a".repeat(16);

  @BeforeEach
  void keepDataOfEarlierRun() throws IOException {
    dataLimitBytes = 100;
    startAgent();
    assertThat(keepData(OLD_ID, 60)).isEmpty();
    Files.setLastModifiedTime(resolveAttempt(OLD_ID), FileTime.fromMillis(0));
    restartAgent();
  }

  @Test
  void deletesOldestDataButNotItsLogs() throws IOException {
    assertThat(keepData(ATTEMPT_ID, 50)).containsExactly(OLD_ID);
    assertThat(api.listKeptData().join()).extracting(KeptData::dataBytes).containsExactly(50L, 0L);
    assertThat(resolveAttempt(OLD_ID).resolve("runtime/ledger-1/file")).exists();
  }

  @Test
  void reportsKeptDataOfEachProcessAfterRestart() {
    assertThat(api.getDiskUsage(OLD_ID).join()).isEqualTo(Map.of(LEDGER, 60L));
  }

  @Test
  void ageCountsFromTheFirstStop() throws IOException {
    api.prepareAttempt(GENERATION, ATTEMPT_ID, SETTINGS, List.of()).join();
    Files.setLastModifiedTime(resolveAttempt(ATTEMPT_ID), FileTime.fromMillis(0));

    api.stopAttempt(GENERATION, ATTEMPT_ID, true).join();
    api.stopAttempt(GENERATION, OLD_ID, true).join();

    assertThat(api.listKeptData().join())
        .filteredOn(data -> data.age().toDays() == 0)
        .extracting(KeptData::attemptId)
        .containsExactly(ATTEMPT_ID);
  }

  @Test
  void deletesNoOlderDataForAttemptAboveLimit() throws IOException {
    assertThat(keepData(ATTEMPT_ID, 101)).containsExactly(ATTEMPT_ID);
  }

  @Test
  void refusesToDeleteDataOfRunningAttempt() {
    api.prepareAttempt(GENERATION, ATTEMPT_ID, SETTINGS, List.of()).join();
    assertThatThrownBy(api.retainData(GENERATION, ATTEMPT_ID, Set.of())::join)
        .hasMessageContaining("is running");
    assertThat(api.listKeptData().join()).extracting(KeptData::attemptId).containsExactly(OLD_ID);
  }

  private List<String> keepData(String attemptId, int bytesPerProcess) throws IOException {
    api.prepareAttempt(GENERATION, attemptId, SETTINGS, List.of()).join();
    for (String name : List.of("data/database-1", "data/ledger-1", "runtime/ledger-1")) {
      Files.write(
          Files.createDirectories(resolveAttempt(attemptId).resolve(name)).resolve("file"),
          new byte[bytesPerProcess]);
    }
    api.stopAttempt(GENERATION, attemptId, true).join();
    return api.retainData(GENERATION, attemptId, Set.of(LEDGER)).join();
  }

  private Path resolveAttempt(String attemptId) {
    return getDataDirectory().resolve("attempts").resolve(attemptId);
  }
}
