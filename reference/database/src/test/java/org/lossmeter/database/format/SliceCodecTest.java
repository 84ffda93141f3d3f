package org.lossmeter.database.format;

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

    SliceCodec.decodeSlices(input, slices.getCount(), decoded);

    assertThat(TestSlices.formatSlices(decoded)).isEqualTo(TestSlices.formatSlices(slices));
    assertThat(input.hasRemaining()).isFalse();
  }

  @Property(tries = 1000, seed = "1")
  void shouldRefuseTruncatedInput(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] encoded = encodeSlices(TestSlices.drawSlices(random, 10));
    ByteReader input = new ByteReader(encoded, 0, random.nextInt(encoded.length));

    assertThatThrownBy(() -> SliceCodec.decodeSlices(input, 10, decoded))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void shouldStoreOnlyTheBitsThatDiffer() {
    ByteSlices slices = new ByteSlices();
    for (long number = 0; number < 1024; number++) {
      slices.addSlice(
          ByteBuffer.allocate(16).putLong(-7).putLong(1_000_000 + number).array(), 0, 16);
    }

    assertThat(encodeSlices(slices)).hasSizeBetween(1024 * 10 / 8, 1024 * 10 / 8 + 30);
  }

  private byte[] encodeSlices(ByteSlices slices) {
    ByteWriter output = new ByteWriter();
    codec.encodeSlices(slices, output);
    return output.toByteArray();
  }
}
