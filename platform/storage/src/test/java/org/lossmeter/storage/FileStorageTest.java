package org.lossmeter.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStorageTest {
  private static final int MAX_TORN_BYTES = 11;

  private final Random random = new Random(1);
  @TempDir Path dataDirectory;
  @TempDir Path runtimeDirectory;
  private Storage storage;
  private StorageControl control;

  @BeforeEach
  void openStorage() throws IOException {
    storage = FileStorage.open(dataDirectory, runtimeDirectory);
    control = new StorageControl(runtimeDirectory);
  }

  @Test
  void powerCutKeepsSyncedBytesAndTornPrefixOfEveryFile() throws IOException {
    byte[] content = new byte[400];
    random.nextBytes(content);
    int fileCount = 300;
    for (int syncedLength = 0; syncedLength < fileCount; syncedLength++) {
      try (StorageFile file = storage.openFile("file-" + syncedLength)) {
        file.append(ByteBuffer.wrap(content, 0, syncedLength));
        file.sync();
        file.append(ByteBuffer.wrap(content, syncedLength, content.length - syncedLength));
      }
    }

    long totalBytes = cutPower();

    int tornFileCount = 0;
    for (int syncedLength = 0; syncedLength < fileCount; syncedLength++) {
      byte[] actual = storage.readFile("file-" + syncedLength);
      assertThat(actual.length).isBetween(syncedLength, syncedLength + MAX_TORN_BYTES);
      assertThat(actual).isEqualTo(Arrays.copyOf(content, actual.length));
      tornFileCount += actual.length > syncedLength ? 1 : 0;
      totalBytes += actual.length;
    }
    assertThat(tornFileCount).isPositive();
    assertThat(totalBytes).isEqualTo((long) fileCount * content.length);
  }

  @Test
  void syncThroughOlderHandleDoesNotLowerSyncedLength() throws IOException {
    try (StorageFile olderHandle = storage.openFile("log")) {
      appendBytes(100, 0);
      olderHandle.sync();
    }

    assertThat(cutPower()).isZero();
  }

  @Test
  void unsyncedBytesStayUnsyncedAfterReopening() throws IOException {
    appendBytes(50, 100);
    FileStorage.open(dataDirectory, runtimeDirectory).openFile("log").close();

    assertThat(cutPower()).isBetween(100L - MAX_TORN_BYTES, 100L);
  }

  @Test
  void bytesAppendedAfterTruncationAreUnsynced() throws IOException {
    appendBytes(500, 0);
    try (StorageFile file = storage.openFile("log")) {
      file.truncate(20);
      file.append(ByteBuffer.allocate(100));
    }

    assertThat(cutPower()).isBetween(100L - MAX_TORN_BYTES, 100L);
  }

  @Test
  void recreatedFileDoesNotInheritSyncedLength() throws IOException {
    appendBytes(500, 0);
    storage.deleteFile("log");
    appendBytes(0, 100);

    assertThat(cutPower()).isBetween(100L - MAX_TORN_BYTES, 100L);
  }

  @Test
  void replacedFileSurvivesPowerCut() throws IOException {
    appendBytes(1, 0);
    storage.replaceFile("log", new byte[100]);

    assertThat(cutPower()).isZero();
    assertThat(storage.readFile("log")).hasSize(100);
  }

  @Test
  void stallBlocksSyncButNotAppend() throws Exception {
    try (StorageFile file = storage.openFile("log")) {
      control.setStalled(true);
      FutureTask<Void> sync =
          new FutureTask<>(
              () -> {
                file.sync();
                return null;
              });
      new Thread(sync).start();
      await().until(() -> control.getAffectedCount() == 1);
      file.append(ByteBuffer.allocate(100));
      assertThat(sync.isDone()).isFalse();

      control.setStalled(false);
      sync.get();
    }

    assertThat(cutPower()).as("bytes appended after the sync began").isPositive();
  }

  @Test
  void delayPostponesSync() throws IOException {
    Duration delay = Duration.ofMillis(100);
    control.setSyncDelay(delay);
    long startNanos = System.nanoTime();

    appendBytes(1, 0);

    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(delay.toNanos());
  }

  @Test
  void fullDiskRefusesWritesAndKeepsContent() throws IOException {
    appendBytes(10, 0);
    control.setFull(true);

    assertThatIOException().isThrownBy(() -> appendBytes(10, 0));
    assertThatIOException().isThrownBy(() -> storage.replaceFile("log", new byte[1]));

    assertThat(storage.readFile("log")).hasSize(10);
    assertThat(control.getAffectedCount()).isEqualTo(2);
  }

  private long cutPower() throws IOException {
    return control.cutPower(dataDirectory, random);
  }

  private void appendBytes(int syncedCount, int unsyncedCount) throws IOException {
    try (StorageFile file = storage.openFile("log")) {
      file.append(ByteBuffer.allocate(syncedCount));
      file.sync();
      file.append(ByteBuffer.allocate(unsyncedCount));
    }
  }
}
