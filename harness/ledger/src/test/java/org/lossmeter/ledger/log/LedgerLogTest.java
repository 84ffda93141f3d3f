package org.lossmeter.ledger.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.lossmeter.storage.MemoryStorage;
import org.lossmeter.storage.StorageFile;

class LedgerLogTest {
  private final Deque<Runnable> diskWrites = new ArrayDeque<>();

  @Property(tries = 15, seed = "1")
  void readsInterleavedStreamsFromAnyIndex(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 16) int streamCount,
      @ForAll boolean reopen)
      throws IOException {
    Random random = new Random(seed);
    StorageFile file = createFile();
    LedgerLog log = openLog(file, "attempt");
    List<byte[]> expected = new ArrayList<>();
    for (int entryCount = 0; entryCount < 300; entryCount++) {
      byte[] entry = new byte[random.nextInt(40_000)];
      Arrays.fill(entry, (byte) entryCount);
      String stream = "stream-" + random.nextInt(streamCount);
      log.appendEntries(stream, log.getAppendedCount(stream), List.of(entry));
      if (!log.isWritable()) {
        completeWrites(log);
      }
      if (stream.equals("stream-0")) {
        expected.add(entry);
      }
    }
    completeWrites(log);
    int firstIndex = random.nextBoolean() ? 0 : random.nextInt(expected.size() + 1);

    assertThat(readStream(reopen ? openLog(file, "attempt") : log, "stream-0", firstIndex))
        .map(Arrays::hashCode)
        .isEqualTo(expected.stream().skip(firstIndex).map(Arrays::hashCode).toList());
  }

  @Property(tries = 200, seed = "2")
  void keepsExactlyTheEntriesBeforeADamagedByte(@ForAll long seed, @ForAll boolean torn)
      throws IOException {
    StorageFile file = createFile();
    LedgerLog log = openLog(file, "attempt");
    List<Long> endPositions = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      log.appendEntries("stream", index, List.of(new byte[index]));
      completeWrites(log);
      endPositions.add(file.getLength());
    }
    byte[] content = new byte[(int) file.getLength()];
    file.read(ByteBuffer.wrap(content), 0);
    int damagedPosition = new Random(seed).nextInt(content.length);
    content[damagedPosition] ^= 0x10;
    StorageFile damaged = createFile();
    damaged.append(ByteBuffer.wrap(content, 0, torn ? damagedPosition : content.length));

    assertThat(openLog(damaged, "attempt").getDurableCount("stream"))
        .isEqualTo(endPositions.stream().filter(end -> end <= damagedPosition).count());
  }

  @Test
  void skipsDuplicatesAndRefusesGaps() throws IOException {
    LedgerLog log = openLog(createFile(), "attempt");

    log.appendEntries("stream", 0, List.of(new byte[] {0}));
    log.appendEntries("stream", 0, List.of(new byte[] {0}, new byte[] {1}));
    log.appendEntries("stream", 3, List.of(new byte[] {3}));
    completeWrites(log);

    assertThat(readStream(log, "stream", 0)).containsExactly(new byte[] {0}, new byte[] {1});
  }

  @Test
  void groupsAllStreamsThatArriveDuringAWriteIntoTheNext() throws IOException {
    LedgerLog log = openLog(createFile(), "attempt");
    for (int index = 0; index < 400; index++) {
      log.appendEntries("stream-" + index, 0, List.of(new byte[10]));
      log.flush();
    }
    assertThat(log.listDurablePrefixes()).isEmpty();

    assertThat(completeWrites(log)).isEqualTo(2);
    assertThat(log.listDurablePrefixes()).hasSize(400);
  }

  @Test
  void boundsItsBacklogWhileTheDiskStalls() throws IOException {
    LedgerLog log = openLog(createFile(), "attempt");
    for (int index = 0; index < 20; index++) {
      log.appendEntries("stream", index, List.of(new byte[1 << 20]));
    }
    assertThat(log.getAppendedCount("stream")).isEqualTo(4);

    completeWrites(log);

    assertThat(log.isWritable()).isTrue();
  }

  @Test
  void ignoresTheFileOfAnotherAttempt() throws IOException {
    StorageFile file = createFile();
    LedgerLog log = openLog(file, "first");
    log.appendEntries("stream", 0, List.of(new byte[1]));
    completeWrites(log);

    assertThat(openLog(file, "second").listDurablePrefixes()).isEmpty();
  }

  private static StorageFile createFile() throws IOException {
    return new MemoryStorage().openFile(LogFormat.FILE_NAME);
  }

  private LedgerLog openLog(StorageFile file, String attemptId) throws IOException {
    return new LedgerLog(
        file,
        attemptId,
        new LogExecutors(Runnable::run, diskWrites::add, Runnable::run),
        stream -> {});
  }

  /** Returns the number of batches written. */
  private int completeWrites(LedgerLog log) {
    log.flush();
    int batchCount = 0;
    for (; !diskWrites.isEmpty(); batchCount++) {
      diskWrites.remove().run();
    }
    return batchCount;
  }

  private static List<byte[]> readStream(LedgerLog log, String stream, long firstIndex) {
    List<byte[]> entries = new ArrayList<>();
    int previousSize = -1;
    while (entries.size() > previousSize) {
      previousSize = entries.size();
      log.readEntries(stream, firstIndex + previousSize, entries::addAll);
    }
    return entries;
  }
}
