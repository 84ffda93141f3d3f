package org.lossmeter.database.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.storage.MemoryStorage;
import org.lossmeter.storage.MultipartFile;

class WriteAheadLogTest {
  private MemoryStorage storage = new MemoryStorage();
  private boolean corruptionReported;

  @Property(tries = 200, seed = "1")
  void shouldRecoverEverySyncedBatchAfterAPowerCut(@ForAll long seed) throws IOException {
    storage = new MemoryStorage();
    WriteAheadLog log = openLog();
    LogPosition synced = TestLogs.appendBatch(log, 1, List.of("a=1", "b=2"));
    log.sync();
    LogPosition second = TestLogs.appendBatch(log, 1, List.of("a=3"));
    LogPosition third = TestLogs.appendBatch(log, 2, List.of("a=4"));

    storage.crash(new Random(seed));

    WriteAheadLog recovered = openLog();
    assertThat(recovered.getEnd()).isIn(synced, second, third);
    assertThat(recovered.getFile().getLength()).isEqualTo(recovered.getEnd().offset());
    assertThat(corruptionReported).isFalse();
  }

  @Test
  void shouldReportACompleteFrameWithAWrongChecksum() throws IOException {
    WriteAheadLog log = openLog();
    LogPosition intact = TestLogs.appendBatch(log, 1, List.of("a=1"));
    ByteReader frame = TestLogs.encodeBatch(1, 1, List.of("a=2"));
    frame.getArray()[frame.getRemaining() - 1]++;
    log.getFile().append(frame.asByteBuffer());
    log.getFile().append(TestLogs.encodeBatch(1, 2, List.of("a=3")).asByteBuffer());

    assertThat(openLog().getEnd()).isEqualTo(intact);
    assertThat(corruptionReported).isTrue();
  }

  @Test
  void shouldReportEveryChangedBitOfALengthAndKeepTheEarlierBatches() throws IOException {
    WriteAheadLog log = openLog();
    List<LogPosition> starts = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      starts.add(log.getEnd());
      TestLogs.appendBatch(log, 1, List.of("a=" + index));
    }
    byte[] intact = Objects.requireNonNull(storage.readFile(WriteAheadLog.FILE_NAME));

    for (LogPosition start : starts) {
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        byte[] content = intact.clone();
        content[(int) start.offset() + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        storage.replaceFile(WriteAheadLog.FILE_NAME, content);
        corruptionReported = false;

        LogPosition end = openLog().getEnd();
        assertThat(corruptionReported).as("bit %s after %s", bit, start).isTrue();
        assertThat(end).as("bit %s after %s", bit, start).isEqualTo(start);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, Frames.HEADER_BYTES})
  void shouldFailToReadACorruptBatchForAReplica(int damageOffset) throws IOException {
    WriteAheadLog log = openLog();
    ByteReader frame = TestLogs.encodeBatch(1, 0, List.of("a=1"));
    frame.getArray()[damageOffset] ^= 0x10;
    log.getFile().append(frame.asByteBuffer());

    assertThatThrownBy(() -> log.readBatches(0, log.getFile().getLength()))
        .isInstanceOf(IOException.class)
        .hasMessage("log is corrupt after offset 0");
  }

  @Test
  void shouldReadTheBatchThatReplacedATruncatedOne() throws IOException {
    WriteAheadLog log = openLog();
    LogPosition start = TestLogs.appendBatch(log, 1, List.of("a=1"));
    LogPosition truncatedEnd = TestLogs.appendBatch(log, 2, List.of("a=2"));
    log.truncate(start);
    LogPosition end = TestLogs.appendBatch(log, 3, List.of("a=3"));
    List<String> records = new ArrayList<>();

    LogBatch.readFrom(log.readBatches(start.offset(), end.offset()))
        .readRecords(TestLogs.createSink(records));

    assertThat(end.offset()).isEqualTo(truncatedEnd.offset());
    assertThat(records).containsExactly("a=3");
  }

  @Test
  void shouldRefuseABatchThatDoesNotContinueTheLog() throws IOException {
    WriteAheadLog log = openLog();
    LogPosition end = TestLogs.appendBatch(log, 2, List.of("a=1"));
    List<String> records = List.of("a=2");

    for (ByteReader frame :
        List.of(
            TestLogs.encodeBatch(2, 0, records),
            TestLogs.encodeBatch(2, 2, records),
            TestLogs.encodeBatch(1, 1, records))) {
      assertThatThrownBy(() -> log.appendBatches(frame)).hasMessageContaining("does not follow");
    }
    assertThat(log.getFile().getLength()).isEqualTo(end.offset());
  }

  @Test
  void shouldKeepTheDivergentTailInAFile() throws IOException {
    WriteAheadLog log = openLog();
    WriteAheadLog primaryLog =
        new WriteAheadLog(new MemoryStorage(), MultipartFile.DEFAULT_PART_BYTES);
    LogPosition shared = TestLogs.appendBatch(log, 1, List.of("a=1"));
    TestLogs.appendBatch(log, 2, List.of("x,y=A", "z=B"));
    TestLogs.appendBatch(primaryLog, 1, List.of("a=1"));
    TestLogs.appendBatch(primaryLog, 1, List.of("a=2"));
    TestLogs.appendBatch(primaryLog, 3, List.of("a=3"));

    log.truncate(primaryLog.getHistory().findCommonEnd(log.getHistory()));
    storage.crash(new Random(1));

    assertThat(openLog().getEnd()).isEqualTo(shared);
    assertThat(storage.readFile("truncated-term-2-records-2-3.csv"))
        .asString(UTF_8)
        .isEqualTo("key,value_hex\n\"x,y\",41\nz,42\n");
  }

  @Test
  void shouldDeleteTheTailsOfTheLowestTermsBeyondTheLimit() throws IOException {
    byte[] halfLimit = new byte[(int) WriteAheadLog.MAX_TAIL_BYTES / 2];
    storage.replaceFile("truncated-term-9-records-1-9.csv", halfLimit);
    storage.replaceFile("truncated-term-10-records-1-9.csv", halfLimit);
    WriteAheadLog log = openLog();
    TestLogs.appendBatch(log, 2, List.of("a=1"));

    log.truncate(LogPosition.START);

    assertThat(storage.listFiles())
        .containsExactlyInAnyOrder(
            "log", "truncated-term-10-records-1-9.csv", "truncated-term-2-records-1-1.csv");
  }

  private WriteAheadLog openLog() throws IOException {
    WriteAheadLog log = new WriteAheadLog(storage, MultipartFile.DEFAULT_PART_BYTES);
    log.recover(LogHistory.EMPTY, () -> corruptionReported = true);
    return log;
  }
}
