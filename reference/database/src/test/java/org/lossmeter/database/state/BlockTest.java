package org.lossmeter.database.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.CounterDictionary;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.format.TestSlices;
import org.lossmeter.database.log.TestLogs;

class BlockTest {
  private static final byte[] KEYS = {1, 'a', 1, 'b', 1, 'c'};

  @Property(tries = 1000, seed = "1")
  void shouldDecodeRunsOfAnyKeyId(@ForAll long seed) {
    Random random = new Random(seed);
    int[] keyIds = random.ints(20, 0, 1 << random.nextInt(1, 22)).distinct().sorted().toArray();
    int[] rowCounts = random.ints(keyIds.length, 1, 1 + (1 << random.nextInt(6))).toArray();
    ByteSlices values = TestSlices.drawCounterSlices(random, IntStream.of(rowCounts).sum());
    CounterDictionary dictionary = CounterDictionary.buildDictionary(values);
    Block block = new Block();
    block.getValues().addSlices(values);
    IntStream.range(0, keyIds.length).forEach(run -> block.addRun(keyIds[run], rowCounts[run]));
    ByteWriter body = new ByteWriter();
    block.drainTo(dictionary, body);

    ByteReader input = new ByteReader(body.toByteArray());
    block.readRuns(input);
    block.readValues(input, dictionary);

    assertThat(IntStream.range(0, block.getRunCount()).map(block::getKeyId).toArray())
        .isEqualTo(keyIds);
    assertThat(IntStream.range(0, block.getRunCount()).map(block::getRowCount).toArray())
        .isEqualTo(rowCounts);
    assertThat(TestSlices.formatSlices(block.getValues()))
        .isEqualTo(TestSlices.formatSlices(values));
  }

  @Property(tries = 3000, seed = "1")
  void shouldRefuseADamagedDictionaryOrBlock(@ForAll long seed, @ForAll boolean withCounters) {
    Random random = new Random(seed);
    List<ByteReader> frames =
        encodeFrames(
            withCounters
                ? TestSlices.drawCounterSlices(random, 60)
                : TestSlices.drawSlices(random, 6));

    TestSlices.checkDamagedFrame(
        random, frames.get(0), damaged -> decodeFrames(damaged, frames.get(1)));
    TestSlices.checkDamagedFrame(
        random, frames.get(1), damaged -> decodeFrames(frames.get(0), damaged));
  }

  @Test
  void shouldRefuseABlockWithoutTheDictionaryOfItsSegment() {
    List<ByteReader> frames = encodeFrames(TestSlices.drawCounterSlices(new Random(1), 60));

    assertThat(decodeFrames(frames.get(0), frames.get(1), frames.get(2))).hasSize(60);
    assertThatThrownBy(() -> decodeFrames(frames.get(0), frames.get(2), frames.get(1)))
        .isInstanceOf(MalformedDataException.class);
  }

  /** Returns the dictionary, block and index of a segment with three keys. */
  private static List<ByteReader> encodeFrames(ByteSlices values) {
    Memtable memtable = new Memtable(0);
    memtable.appendRows(
        IntStream.range(0, values.getCount()).map(row -> row % 3).toArray(), values);
    ByteWriter segment = new ByteWriter();
    SegmentEncoder.encodeSegment(memtable, new ListIndex(3), segment);
    List<ByteReader> frames = new ArrayList<>();
    for (ByteReader input = segment.asReader(); input.hasRemaining(); ) {
      frames.add(input.readSlice(Frames.peekFrameBytes(input)));
    }
    return frames;
  }

  private static List<String> decodeFrames(ByteReader... frames) {
    StateDecoder decoder = new StateDecoder(new ByteReader(KEYS));
    List<String> rows = new ArrayList<>();
    for (ByteReader frame : frames) {
      decoder.decodeFrame(frame.duplicate(), TestLogs.createSink(rows));
    }
    return rows;
  }
}
