package org.lossmeter.database.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Random byte strings and damaged frames for the tests of decoders. */
public final class TestSlices {
  private TestSlices() {}

  /** Draws strings of equal or mixed lengths that differ from a template in some of their bits. */
  public static ByteSlices drawSlices(Random random, int count) {
    int minimumLength = random.nextInt(45);
    int lengthCount = 1 + random.nextInt(1 << random.nextInt(8));
    byte[] template = new byte[minimumLength + lengthCount];
    random.nextBytes(template);
    int[] varyingBitCounts =
        random.ints(template.length, -8, 9).map(bits -> Math.max(0, bits)).toArray();
    ByteSlices slices = new ByteSlices();
    for (int index = 0; index < count; index++) {
      byte[] bytes = new byte[minimumLength + random.nextInt(lengthCount)];
      for (int offset = 0; offset < bytes.length; offset++) {
        bytes[offset] = (byte) (template[offset] ^ random.nextInt(1 << varyingBitCounts[offset]));
      }
      slices.addSlice(bytes, 0, bytes.length);
    }
    return slices;
  }

  /**
   * Draws strings that begin with a group and that group's counter, which may repeat, fall or skip.
   */
  public static ByteSlices drawCounterSlices(Random random, int count) {
    int firstGroup = random.nextInt(1 << 20);
    long[] counters = random.longs(1 + random.nextInt(12), 1L << 30, 1L << 62).toArray();
    int maxStep = 1 << random.nextInt(16);
    int suffixLengthCount = 1 + random.nextInt(1 << random.nextInt(7));
    ByteSlices slices = new ByteSlices();
    for (int index = 0; index < count; index++) {
      int group = random.nextInt(1 + random.nextInt(counters.length));
      counters[group] += random.nextInt(-1, maxStep + 1);
      byte[] bytes = new byte[CounterDictionary.PREFIX_BYTES + random.nextInt(suffixLengthCount)];
      random.nextBytes(bytes);
      ByteBuffer.wrap(bytes).putInt(firstGroup + group).putLong(counters[group]);
      slices.addSlice(bytes, 0, bytes.length);
    }
    return slices;
  }

  public static List<String> formatSlices(ByteSlices slices) {
    return IntStream.range(0, slices.getCount())
        .mapToObj(index -> HexFormat.of().formatHex(slices.copyBytes(index)))
        .toList();
  }

  /**
   * Changes a byte in the body of {@code frame}. {@code decoder} must refuse the result. With the
   * checksum recomputed, it must either succeed or refuse it, and throw nothing else.
   */
  public static void checkDamagedFrame(
      Random random, ByteReader frame, Consumer<ByteReader> decoder) {
    ByteWriter damaged = new ByteWriter();
    damaged.writeBytes(frame.getArray(), frame.getOffset(), frame.getRemaining());
    damaged.getArray()[random.nextInt(Frames.HEADER_BYTES, damaged.getLength())] ^=
        (byte) random.nextInt(1, 256);
    assertThat(catchThrowable(() -> decoder.accept(damaged.asReader())))
        .isInstanceOf(MalformedDataException.class);

    Frames.finishFrame(damaged, 0);
    Throwable failure = catchThrowable(() -> decoder.accept(new ByteReader(damaged.toByteArray())));
    if (failure != null) {
      assertThat(failure).isInstanceOf(MalformedDataException.class);
    }
  }
}
