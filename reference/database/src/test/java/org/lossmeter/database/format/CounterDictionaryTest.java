package org.lossmeter.database.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CounterDictionaryTest {
  @Property(tries = 2000, seed = "1")
  void shouldRestoreEveryString(@ForAll long seed) {
    Random random = new Random(seed);

    checkRoundTrip(TestSlices.drawCounterSlices(random, random.nextInt(1 << random.nextInt(12))));
  }

  @Test
  void shouldTakeTheBitsOfARankForCountersWithoutGaps() {
    ByteSlices slices = new ByteSlices();
    for (int index = 0; index < 1024; index++) {
      addPrefix(slices, index % 4, ((long) (index % 4) << 40) + index / 4);
    }

    assertThat(checkRoundTrip(slices)).isBetween(1024 * 10 / 8, 1024 * 10 / 8 + 40);
  }

  /** The first 16 strings have group 1 and counters from 0. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, false",
    "1, 1073741823, false",
    "1, 1073741824, true",
    "3, 9223372036854775807, false",
    "1, 9223372036854775807, true",
    "1, -1, true",
    "2, -1, true",
    "2, -9223372036854775808, true",
    "-1, 0, true",
    "2147483647, 0, true"
  })
  void shouldRestoreAnOutlier(int group, long counter, boolean expectedEmpty) {
    ByteSlices slices = new ByteSlices();
    for (int index = 0; index < 16; index++) {
      addPrefix(slices, 1, index);
    }
    addPrefix(slices, group, counter);

    assertThat(CounterDictionary.buildDictionary(slices).isEmpty()).isEqualTo(expectedEmpty);
    checkRoundTrip(slices);
  }

  private static void addPrefix(ByteSlices slices, int group, long counter) {
    byte[] prefix =
        ByteBuffer.allocate(CounterDictionary.PREFIX_BYTES).putInt(group).putLong(counter).array();
    slices.addSlice(prefix, 0, prefix.length);
  }

  /** Returns the size of the dictionary and the strings. */
  private static int checkRoundTrip(ByteSlices slices) {
    CounterDictionary dictionary = CounterDictionary.buildDictionary(slices);
    ByteWriter output = new ByteWriter();
    dictionary.writeTo(output);
    new SliceCodec().encodeSlices(slices, dictionary, output);

    ByteReader input = new ByteReader(output.toByteArray());
    ByteSlices decoded = new ByteSlices();
    new SliceCodec()
        .decodeSlices(input, slices.getCount(), CounterDictionary.readFrom(input), decoded);

    assertThat(TestSlices.formatSlices(decoded)).isEqualTo(TestSlices.formatSlices(slices));
    assertThat(input.hasRemaining()).isFalse();
    return output.getLength();
  }
}
