package org.lossmeter.database.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SliceCodecTest {
  private final SliceCodec codec = new SliceCodec();
  private final ByteSlices decoded = new ByteSlices();

  @Property(tries = 2000, seed = "1")
  void shouldDecodeWhatItEncodedIntoAReusedBuffer(@ForAll long seed) {
    Random random = new Random(seed);
    ByteSlices slices = TestSlices.drawSlices(random, random.nextInt(100));
    ByteReader input = new ByteReader(encodeSlices(slices));

    codec.decodeSlices(input, slices.getCount(), decoded);

    assertThat(TestSlices.formatSlices(decoded)).isEqualTo(TestSlices.formatSlices(slices));
    assertThat(input.hasRemaining()).isFalse();
  }

  @Property(tries = 1000, seed = "1")
  void shouldRefuseTruncatedInput(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] encoded = encodeSlices(TestSlices.drawSlices(random, 10));
    ByteReader input = new ByteReader(encoded, 0, random.nextInt(encoded.length));

    assertThatThrownBy(() -> codec.decodeSlices(input, 10, decoded))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void shouldStoreOnlyTheBitsThatDiffer() {
    ByteSlices slices = new ByteSlices();
    for (int number = 0; number < 1024; number++) {
      slices.addSlice(
          ByteBuffer.allocate(16).putInt(1_000_000 + number).putLong(-7).array(), 0, 16);
    }

    assertThat(encodeSlices(slices)).hasSizeBetween(1024 * 10 / 8, 1024 * 10 / 8 + 30);
  }

  @Property(tries = 1000, seed = "1")
  void shouldDecodeInterleavedCountersAndRefuseOrSurviveDamage(@ForAll long seed) {
    Random random = new Random(seed);
    ByteSlices slices =
        drawCounters(random, 1 << random.nextInt(13), 1 << random.nextInt(20), random.nextInt());
    ByteWriter frame = new ByteWriter();
    Frames.startFrame(frame);
    codec.encodeSlices(slices, frame);
    Frames.finishFrame(frame, 0);

    TestSlices.checkDamagedFrame(
        random,
        frame.asReader(),
        input -> codec.decodeSlices(Frames.readBody(input), slices.getCount(), decoded));

    assertRoundTrip(slices);
  }

  @Test
  void shouldStoreOnlyTheFirstValueOfEachInterleavedCounter() {
    ByteSlices slices = drawCounters(new Random(1), 16, 1, 0);

    assertThat(encodeSlices(slices)).hasSizeLessThan((1000 * 4 + 16 * 24) / 8 + 30);
    assertRoundTrip(slices);
  }

  @Property(tries = 500, seed = "1")
  void shouldDecodeShortStringsOfEveryBitWidth(@ForAll long seed) {
    Random random = new Random(seed);
    int alphabetSize = 1 << random.nextInt(9);
    int minimum = random.nextInt(257 - alphabetSize);
    ByteSlices slices = new ByteSlices();
    for (int remaining = random.nextInt(40); remaining > 0; remaining--) {
      slices.addSlice(new byte[] {(byte) (minimum + random.nextInt(alphabetSize))}, 0, 1);
    }

    assertRoundTrip(slices);
  }

  @Test
  void shouldStoreHalfAByteForEachDigitOfShortStrings() {
    ByteSlices slices = createKeys(1000);

    assertThat(encodeSlices(slices)).hasSizeLessThan((2890 * 4 + 1000 * 2) / 8 + 30);
    assertRoundTrip(slices);
  }

  @Test
  void shouldDecodeShortStringsWithMoreBytesThanPackedIntsCanHold() {
    assertRoundTrip(createKeys(PackedInts.MAX_COUNT / 4));
  }

  private static ByteSlices createKeys(int count) {
    ByteSlices slices = new ByteSlices();
    for (int number = 0; number < count; number++) {
      byte[] key = ("key:" + number).getBytes(US_ASCII);
      slices.addSlice(key, 0, key.length);
    }
    return slices;
  }

  /** Draws 1,000 pairs of a counter's index and its next value. */
  private static ByteSlices drawCounters(
      Random random, int counterCount, int maxIncrement, int baseValue) {
    int[] counters = random.ints(counterCount, 0, 1 << 24).toArray();
    ByteSlices slices = new ByteSlices();
    for (int row = 0; row < 1000; row++) {
      int index = random.nextInt(counterCount);
      counters[index] += 1 + random.nextInt(maxIncrement);
      slices.addSlice(
          ByteBuffer.allocate(16).putInt(index).putInt(baseValue + counters[index]).array(), 0, 16);
    }
    return slices;
  }

  private void assertRoundTrip(ByteSlices slices) {
    codec.decodeSlices(new ByteReader(encodeSlices(slices)), slices.getCount(), decoded);
    assertThat(TestSlices.formatSlices(decoded)).isEqualTo(TestSlices.formatSlices(slices));
  }

  private byte[] encodeSlices(ByteSlices slices) {
    ByteWriter output = new ByteWriter();
    codec.encodeSlices(slices, output);
    return output.toByteArray();
  }
}
