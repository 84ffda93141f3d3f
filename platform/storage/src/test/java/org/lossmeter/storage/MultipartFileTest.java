package org.lossmeter.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MultipartFileTest {
  private static final int PART_BYTES = 4;

  @TempDir private Path directory;

  @Test
  void keepsItsSyncedPrefixThroughTruncationsAndPowerCuts() throws IOException {
    Random random = new Random(1);
    ByteBuffer expected = ByteBuffer.allocate(2_000);
    for (int step = 0; step < 40; step++) {
      int syncedLength;
      try (StorageFile file = openFile()) {
        syncedLength = random.nextInt(expected.position() + 1);
        file.sync();
        file.truncate(syncedLength);
        byte[] bytes = new byte[random.nextInt(4 * PART_BYTES)];
        random.nextBytes(bytes);
        appendBytewise(file, bytes);
        expected.position(syncedLength).put(bytes);
        if (random.nextBoolean()) {
          file.sync();
          syncedLength = expected.position();
        }
      }
      new StorageControl(directory).cutPower(directory.resolve("data"), random);

      try (StorageFile file = openFile()) {
        byte[] content = readContent(file);
        assertThat(content.length).isBetween(syncedLength, expected.position());
        assertThat(content).isEqualTo(Arrays.copyOf(expected.array(), content.length));
        expected.position(content.length);
      }
    }
  }

  @Test
  void versionSurvivesAppendsAndReopeningButNoForeignWrite() throws IOException {
    String version;
    try (StorageFile file = openFile()) {
      appendBytewise(file, new byte[9]);
      version = file.readVersion(3, 8);
      appendBytewise(file, new byte[9]);
      assertThat(file.readVersion(15, 17)).isNull();
    }

    try (StorageFile file = openFile()) {
      assertThat(file.readVersion(3, 8)).isNotNull().isEqualTo(version);
      Path part = directory.resolve("data/file.4");
      Object changeTime = Files.getAttribute(part, "unix:ctime");
      // The change time has the resolution of a timer tick.
      do {
        Files.write(part, new byte[] {1}, StandardOpenOption.WRITE);
      } while (Files.getAttribute(part, "unix:ctime").equals(changeTime));
      assertThat(file.readVersion(3, 8)).isNotEqualTo(version);
    }
  }

  @Test
  void syncCoversEveryPartAndAnAppendWaitsForNone() throws IOException {
    MemoryStorage storage = new MemoryStorage();
    StorageFile file = new MultipartFile(storage, "file", 2);

    appendBytewise(file, new byte[5]);
    assertThat(storage.listFiles())
        .containsExactly("file", "file.2", "file.4")
        .noneMatch(name -> storage.openFile(name).isSynced());

    file.sync();
    assertThat(storage.listFiles()).allMatch(name -> storage.openFile(name).isSynced());
  }

  @Test
  void endsAtAShortenedPartAndOverwritesItsSuccessors() throws IOException {
    try (StorageFile file = openFile()) {
      appendBytewise(file, new byte[7]);
    }
    Files.write(directory.resolve("data/file"), new byte[] {1});

    try (StorageFile file = openFile()) {
      appendBytewise(file, new byte[] {2, 3, 4, 5});

      assertThat(readContent(file)).containsExactly(1, 2, 3, 4, 5);
    }
  }

  @Test
  void descriptorCountDoesNotGrowWithTheLength() throws IOException {
    UnixOperatingSystemMXBean system =
        (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long initialCount = system.getOpenFileDescriptorCount();
    try (StorageFile file = openFile()) {
      appendBytewise(file, new byte[200 * PART_BYTES]);
      file.sync();
      assertThat(system.getOpenFileDescriptorCount() - initialCount).isLessThan(100);
    }
    try (StorageFile file = openFile()) {
      assertThat(readContent(file)).hasSize(200 * PART_BYTES);
      assertThat(system.getOpenFileDescriptorCount() - initialCount).isLessThan(100);
    }
  }

  @Test
  void readsSucceedWhileAnotherThreadReleasesDescriptors() throws Exception {
    try (StorageFile file = openFile()) {
      file.append(ByteBuffer.allocate(PART_BYTES));
      FutureTask<Boolean> writer =
          new FutureTask<>(
              () -> {
                for (int index = 0; index < 50; index++) {
                  file.append(ByteBuffer.allocate(PART_BYTES));
                  file.sync();
                }
                return true;
              });
      new Thread(writer).start();
      while (!writer.isDone()) {
        long position = Math.max(0, file.getLength() - 2 * PART_BYTES);
        assertThat(file.read(ByteBuffer.allocate(PART_BYTES), position)).isEqualTo(PART_BYTES);
      }
      assertThat(writer.get()).isTrue();
    }
  }

  private static void appendBytewise(StorageFile file, byte[] bytes) throws IOException {
    for (int index = 0; index < bytes.length; index++) {
      file.append(ByteBuffer.wrap(bytes, index, 1));
    }
  }

  private MultipartFile openFile() throws IOException {
    return new MultipartFile(
        FileStorage.open(directory.resolve("data"), directory), "file", PART_BYTES);
  }

  private static byte[] readContent(StorageFile file) throws IOException {
    ByteBuffer content = ByteBuffer.allocate((int) file.getLength());
    while (content.hasRemaining()) {
      assertThat(file.read(content, content.position())).isPositive();
    }
    return content.array();
  }
}
