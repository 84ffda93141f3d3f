package org.lossmeter.database.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.format.TestSlices;
import org.lossmeter.storage.MemoryStorage;
import org.lossmeter.storage.StorageFile;

class SegmentReaderTest {
  private static final int ROW_COUNT = 20_000;
  private static final int KEY_COUNT = 64;

  /** Some lists span several blocks, some share one, and some have no row in the segment. */
  @Property(tries = 20, seed = "1")
  void shouldReadEachListInAppendOrder(@ForAll long seed, @ForAll boolean withCounters)
      throws IOException {
    Random random = new Random(seed);
    ByteSlices values =
        withCounters
            ? TestSlices.drawCounterSlices(random, ROW_COUNT)
            : TestSlices.drawSlices(random, ROW_COUNT);
    int[] keyIdsByRank = random.ints(KEY_COUNT, 0, KEY_COUNT).toArray();
    int[] keyIds =
        IntStream.range(0, ROW_COUNT)
            .map(row -> keyIdsByRank[random.nextInt(1 << random.nextInt(7))])
            .toArray();
    Memtable memtable = new Memtable(0);
    memtable.appendRows(keyIds, values);
    StorageFile file = new MemoryStorage().openFile(StateStore.FILE_NAME);
    SegmentEncoder.writeSegment(memtable, new ListIndex(KEY_COUNT), file);
    long startOffset = file.getLength();
    SegmentEncoder.writeSegment(memtable, new ListIndex(KEY_COUNT), file);
    SegmentReader reader =
        new SegmentReader(
            new FrameReader(file, StateStore.BLOCK_BYTES), startOffset, file.getLength());
    List<String> texts = TestSlices.formatSlices(values);

    for (int keyId : random.ints(2 * KEY_COUNT, 0, KEY_COUNT + 1).toArray()) {
      List<String> expected =
          IntStream.range(0, ROW_COUNT)
              .filter(row -> keyIds[row] == keyId)
              .mapToObj(texts::get)
              .toList();
      // One row of the list is in an earlier segment.
      ListRange range = new ListRange(expected.size() + 1, 0, expected.size() + 1);
      reader.readRange(keyId, range);

      assertThat(formatValues(range)).isEqualTo(expected);
    }
  }

  private static List<String> formatValues(ListRange range) {
    List<String> texts = new ArrayList<>();
    for (ByteReader values = range.pollValues(); values != null; values = range.pollValues()) {
      while (values.hasRemaining()) {
        texts.add(HexFormat.of().formatHex(values.readField()));
      }
    }
    return texts;
  }
}
