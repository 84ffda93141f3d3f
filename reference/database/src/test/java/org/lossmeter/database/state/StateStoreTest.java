package org.lossmeter.database.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.TestLogs;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.runtime.BackgroundWorker;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.storage.MemoryStorage;
import org.lossmeter.storage.MultipartFile;
import org.lossmeter.storage.StorageFile;

class StateStoreTest {
  private static final int MEMTABLE_BYTES = 10_000;

  /** Keeps a flush in progress until the test awaits it. */
  private static final class DeferredWorker implements BackgroundWorker {
    private final Queue<IoTask> steps = new ArrayDeque<>();

    @Override
    public boolean isBusy() {
      return !steps.isEmpty();
    }

    @Override
    public void submitTask(IoTask task, IoTask completion) {
      steps.addAll(List.of(task, completion));
    }

    @Override
    public void awaitIdle() throws IOException {
      while (isBusy()) {
        steps.remove().run();
      }
    }
  }

  private MemoryStorage storage = new MemoryStorage();
  private final List<String> records = new ArrayList<>();
  private final List<LogPosition> boundaries = new ArrayList<>(List.of(LogPosition.START));
  private int partBytes = 2 * MEMTABLE_BYTES;
  private boolean corruptionReported;
  private DeferredWorker worker;
  private WriteAheadLog log;
  private StateStore state;

  @BeforeTry
  void resetStore() {
    storage = new MemoryStorage();
    records.clear();
    boundaries.retainAll(List.of(LogPosition.START));
  }

  @Property(tries = 25, seed = "1")
  void shouldEqualTheAppliedLogThroughFlushesRollbacksAndRestarts(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    openStore();
    for (int step = 0; step < 80; step++) {
      switch (random.nextInt(12)) {
        case 0 -> {
          boundaries
              .subList(Math.max(1, boundaries.size() - random.nextInt(8)), boundaries.size())
              .clear();
          LogPosition end = boundaries.get(boundaries.size() - 1);
          state.rollBack(end);
          log.truncate(end);
          records.subList((int) end.recordCount(), records.size()).clear();
        }
        case 1 -> openStore();
        case 2, 3, 4 -> worker.awaitIdle();
        default -> appendRandomBatch(random);
      }
      state.applyLog(log.getEnd().offset(), listLength -> {});

      List<String> applied = records.subList(0, (int) state.getApplied().recordCount());
      assertThat(exportRows().stream().sorted().toList())
          .isEqualTo(applied.stream().sorted().toList());
      String key = drawKey(random);
      List<String> list = applied.stream().filter(text -> text.startsWith(key + "=")).toList();
      int start = random.nextInt(list.size() + 1);
      int end = start + random.nextInt(list.size() - start + 1);
      assertThat(state.getListLength(key.getBytes(UTF_8))).isEqualTo(list.size());
      assertThat(readRange(key, Long.MIN_VALUE, Long.MAX_VALUE)).isEqualTo(list);
      assertThat(readRange(key, start, end - 1L - list.size())).isEqualTo(list.subList(start, end));
    }
  }

  @Test
  void shouldRestartFromTheCheckpointAndRebuildFromTheLogIfItIsDamaged() throws IOException {
    Random random = new Random(1);
    openStore();
    for (int batch = 0; batch < 50; batch++) {
      appendRandomBatch(random);
    }
    applyWholeLog();

    openStore();
    assertThat(log.getEnd().offset() - state.getApplied().offset()).isLessThan(2L * MEMTABLE_BYTES);

    storage.replaceFile("checkpoint", new byte[] {1, 2, 3});
    openStore();
    assertThat(state.getApplied()).isEqualTo(LogPosition.START);
    applyWholeLog();
    assertThat(exportRows()).containsExactlyInAnyOrderElementsOf(records);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldKeepTheEarlierSegmentsIfTheLogIsDamagedBeforeTheCheckpoint(boolean truncated)
      throws IOException {
    partBytes = MultipartFile.DEFAULT_PART_BYTES;
    writeSegments(3);
    LogPosition previousBoundary = state.listBoundariesFrom(LogPosition.START).get(2).position();
    int damageOffset = (int) state.getCheckpointHistory().getEnd().offset() - 1;
    byte[] content = Objects.requireNonNull(storage.readFile(WriteAheadLog.FILE_NAME));
    content[damageOffset]++;
    storage.replaceFile(
        WriteAheadLog.FILE_NAME, truncated ? Arrays.copyOf(content, damageOffset) : content);

    openStore();

    assertThat(state.getApplied()).isEqualTo(previousBoundary);
    assertThat(log.getEnd()).isEqualTo(boundaries.get(boundaries.size() - 2));
    applyWholeLog();
    assertThat(exportRows())
        .containsExactlyInAnyOrderElementsOf(records.subList(0, (int) log.getEnd().recordCount()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2 * MEMTABLE_BYTES, MultipartFile.DEFAULT_PART_BYTES})
  void shouldReportACorruptLogBeforeIntactSegments(int partBytes) throws IOException {
    this.partBytes = partBytes;
    writeSegments(12);
    LogPosition intactEnd = state.listBoundariesFrom(LogPosition.START).get(1).position();
    invertByte(WriteAheadLog.FILE_NAME, (int) intactEnd.offset() + Frames.HEADER_BYTES);

    recoverStore(() -> corruptionReported = true);

    assertThat(corruptionReported).isTrue();
    assertThat(log.getEnd()).isEqualTo(intactEnd);
    assertThat(exportRows())
        .containsExactlyInAnyOrderElementsOf(records.subList(0, (int) intactEnd.recordCount()));
  }

  @Test
  void shouldRebuildACorruptOlderSegmentFromTheLog() throws IOException {
    writeSegments(12);
    invertByte(StateStore.FILE_NAME, Frames.HEADER_BYTES);

    openStore();
    applyWholeLog();

    assertThat(exportRows()).containsExactlyInAnyOrderElementsOf(records);
  }

  @ParameterizedTest
  @ValueSource(strings = {WriteAheadLog.FILE_NAME, StateStore.FILE_NAME})
  void shouldFailAtTheNextFlushIfAnOlderFileBecomesCorrupt(String fileName) throws IOException {
    writeSegments(12);
    invertByte(fileName, Frames.HEADER_BYTES);

    assertThatThrownBy(() -> appendSegments(13)).hasMessageContaining("log or state is corrupt");
  }

  @Test
  void shouldNotReadUnchangedFilesAtARestart() throws IOException {
    writeSegments(30);
    LogPosition end = log.getEnd();
    long byteCount = end.offset() + state.getFile().getLength();
    long earlierReadBytes = storage.countReadBytes();

    openStore();

    assertThat(log.getEnd()).isEqualTo(end);
    assertThat(storage.countReadBytes() - earlierReadBytes).isLessThan(byteCount / 2);
  }

  @Test
  void shouldRefuseARangeBeyondTheReplyLimit() {
    ByteWriter value = new ByteWriter();
    value.writeField(new byte[1 << 20], 0, 1 << 20);
    ListRange range = new ListRange(100, 0, 100);

    assertThatThrownBy(
            () -> IntStream.range(0, 100).forEach(row -> range.prependValues(1, value.asReader())))
        .isInstanceOf(RefusedCommandException.class)
        .hasMessageContaining("shorter range");
  }

  private void openStore() throws IOException {
    recoverStore(
        () -> {
          throw new AssertionError("intact log reported as corrupt");
        });
  }

  private void recoverStore(IoTask corruptionHandler) throws IOException {
    worker = new DeferredWorker();
    log = new WriteAheadLog(storage, partBytes);
    state = new StateStore(storage, log, worker, MEMTABLE_BYTES, partBytes, () -> {});
    log.recover(state.getCheckpointHistory(), corruptionHandler);
  }

  private void writeSegments(int segmentCount) throws IOException {
    openStore();
    appendSegments(segmentCount);
  }

  private void appendSegments(int totalCount) throws IOException {
    Random random = new Random(1);
    while (state.listBoundariesFrom(LogPosition.START).size() <= totalCount) {
      appendRandomBatch(random);
      applyWholeLog();
    }
  }

  /** Changes the file in place, so that an open handle sees the change. */
  private void invertByte(String fileName, int offset) throws IOException {
    byte[] content = Objects.requireNonNull(storage.readFile(fileName));
    content[offset] ^= (byte) 0xff;
    StorageFile file = storage.openFile(fileName);
    file.truncate(0);
    file.append(ByteBuffer.wrap(content));
  }

  private void applyWholeLog() throws IOException {
    while (!state.getApplied().equals(log.getEnd())) {
      state.applyLog(log.getEnd().offset(), listLength -> {});
      worker.awaitIdle();
    }
  }

  private void appendRandomBatch(Random random) throws IOException {
    int firstIndex = records.size();
    for (int remaining = 1 + random.nextInt(60); remaining > 0; remaining--) {
      int padding = random.nextInt(random.nextInt(40) == 0 ? 6000 : 60);
      records.add(
          drawKey(random) + "=" + (padding == 0 ? "" : random.nextInt() + "x".repeat(padding)));
    }
    boundaries.add(TestLogs.appendBatch(log, 1, records.subList(firstIndex, records.size())));
  }

  private static String drawKey(Random random) {
    return "k" + random.nextInt(1 << random.nextInt(8));
  }

  private List<String> readRange(String key, long firstIndex, long lastIndex) throws IOException {
    List<String> rows = new ArrayList<>();
    ListRange range = state.readRange(key.getBytes(UTF_8), firstIndex, lastIndex);
    for (ByteReader values = range.pollValues(); values != null; values = range.pollValues()) {
      while (values.hasRemaining()) {
        rows.add(key + "=" + new String(values.readField(), UTF_8));
      }
    }
    assertThat(range.getRowCount()).isEqualTo(rows.size());
    return rows;
  }

  private List<String> exportRows() throws IOException {
    byte[] file = new byte[(int) state.getFile().getLength()];
    FrameReader.readFully(state.getFile(), ByteBuffer.wrap(file), 0);
    StateDecoder decoder = new StateDecoder(state.viewKeys());
    List<String> rows = new ArrayList<>();
    for (ByteReader frames : List.of(new ByteReader(file), state.copyUnflushedRows().get())) {
      while (frames.hasRemaining()) {
        decoder.decodeFrame(frames, TestLogs.createSink(rows));
      }
    }
    return rows;
  }
}
