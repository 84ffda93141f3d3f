package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowBatchTest {
  private static final String ATTEMPT_ID = "attempt";

  private final ShortProbeVerifier verifier = new ShortProbeVerifier(ATTEMPT_ID);

  private static final class Rows {
    private final List<byte[]> keys = new ArrayList<>();
    private final List<byte[]> values = new ArrayList<>();
    private final Random random;

    /** Draws valid probes with keys and payloads of 0 to 8 bytes. */
    Rows(Random random) {
      this.random = random;
      for (int remaining = 1 + random.nextInt(700); remaining > 0; remaining--) {
        addProbe(ATTEMPT_ID, drawBytes(random.nextInt(9)), random.nextInt(9), random.nextInt(5000));
      }
    }

    void addProbe(String attemptId, byte[] key, int payloadLength, long sequence) {
      byte[] value = drawBytes(ProbeCodec.HEADER_BYTES + payloadLength);
      new ProbeCodec(attemptId)
          .encodeHeader(random.nextInt(5), sequence, key, 0, key.length, value, 0, value.length);
      int index = random.nextInt(keys.size() + 1);
      keys.add(index, key);
      values.add(index, value);
    }

    void flipBit() {
      int row = random.nextInt(keys.size());
      byte[] field =
          keys.get(row).length > 0 && random.nextInt(4) == 0 ? keys.get(row) : values.get(row);
      field[random.nextInt(field.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    RowBatch buildBatch() {
      ByteBuffer keyBytes = ByteBuffer.allocate(keys.stream().mapToInt(key -> key.length).sum());
      ByteBuffer valueBytes =
          ByteBuffer.allocate(values.stream().mapToInt(value -> value.length).sum());
      int rowCount = keys.size();
      int[] keyOffsets = new int[rowCount + 1];
      int[] valueOffsets = new int[rowCount + 1];
      int[] keyIndexes = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        keyIndexes[row] = rowCount - 1 - row;
        keyOffsets[row + 1] = keyBytes.put(keys.get(keyIndexes[row])).position();
        valueOffsets[row + 1] = valueBytes.put(values.get(row)).position();
      }
      return new RowBatch(
          keyBytes.array(), keyOffsets, keyIndexes, valueBytes.array(), valueOffsets, rowCount);
    }

    private byte[] drawBytes(int length) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      return bytes;
    }
  }

  @Property(tries = 1000, seed = "1")
  void shouldAcceptShortProbesUntilOneBitChanges(@ForAll long seed) {
    Rows rows = new Rows(new Random(seed));
    assertThat(verifier.verifyRows(rows.buildBatch())).isTrue();

    rows.flipBit();

    assertThat(verifier.verifyRows(rows.buildBatch())).isFalse();
  }

  @Property(tries = 400, seed = "1")
  void shouldCollectABatchLikeItsSingleRows(@ForAll long seed) {
    Random random = new Random(seed);
    Rows rows = new Rows(random);
    byte[] key = {'k'};
    switch (random.nextInt(9)) {
      case 0 -> rows.flipBit();
      case 1 -> rows.addProbe("other", key, 8, 1);
      case 2 -> rows.addProbe(ATTEMPT_ID, key, 8, -1);
      case 3 -> rows.addProbe(ATTEMPT_ID, key, 8, RangeSet.MAX_VALUE + 1);
      case 4 -> rows.addProbe(ATTEMPT_ID, key, 9, 1);
      case 5 -> rows.addProbe(ATTEMPT_ID, new byte[9], 8, 1);
      case 6 -> rows.addProbe(ATTEMPT_ID, ProbeCodec.RESERVED_KEY_PREFIX.getBytes(UTF_8), 0, 1);
      case 7 -> rows.values.set(0, new byte[random.nextInt(ProbeCodec.HEADER_BYTES)]);
      default -> rows.addProbe(ATTEMPT_ID, key, 8, RangeSet.MAX_VALUE);
    }
    RowCollector expected = new RowCollector(ATTEMPT_ID);
    RowSink sink = expected.createSink();
    for (int row = 0; row < rows.keys.size(); row++) {
      byte[] value = rows.values.get(row);
      sink.acceptRow(rows.keys.get(row), 0, rows.keys.get(row).length, value, 0, value.length);
    }
    RowCollector collector = new RowCollector(ATTEMPT_ID);

    collector.createSink().acceptRows(rows.buildBatch());

    assertThat(collector.finish()).isEqualTo(expected.finish());
  }
}
