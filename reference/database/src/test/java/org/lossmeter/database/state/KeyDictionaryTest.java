package org.lossmeter.database.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.TestSlices;

class KeyDictionaryTest {
  @Property(tries = 100, seed = "1")
  void shouldNumberShortAndLongKeysInOrderOfFirstUse(@ForAll long seed) {
    Random random = new Random(seed);
    KeyDictionary dictionary = new KeyDictionary();
    Map<String, Integer> expectedIds = new HashMap<>();
    for (int batch = 0; batch < 10; batch++) {
      ByteSlices keys = drawKeys(random);
      List<String> names = TestSlices.formatSlices(keys);
      assertThat(dictionary.findKey(keys.copyBytes(0), 0, keys.getLength(0)))
          .isEqualTo(expectedIds.getOrDefault(names.get(0), KeyDictionary.ABSENT));
      names.forEach(name -> expectedIds.putIfAbsent(name, expectedIds.size()));

      assertThat(dictionary.internKeys(keys))
          .startsWith(names.stream().mapToInt(expectedIds::get).toArray());

      if (random.nextInt(4) == 0) {
        dictionary = KeyDictionary.decodeKeys(dictionary.viewKeys(), expectedIds.size());
      }
      assertThat(dictionary.getKeyCount()).isEqualTo(expectedIds.size());
    }
  }

  @ParameterizedTest
  @CsvSource({"abc, 3", "abcd, 4", "abcd, 3", "abcd, 2", "a, 1", "acbd, 4", "'', 0"})
  void shouldHaveExactlyTheReplacingKeys(String letters, int keyCount) {
    KeyDictionary dictionary =
        KeyDictionary.decodeKeys(encodeLetters("abc"), 3)
            .withKeys(encodeLetters(letters), keyCount);

    assertThat(dictionary.getKeyCount()).isEqualTo(keyCount);
    for (byte letter = 'a'; letter <= 'd'; letter++) {
      assertThat(dictionary.findKey(new byte[] {letter}, 0, 1))
          .isEqualTo(letters.substring(0, keyCount).indexOf(letter));
    }
  }

  private static ByteReader encodeLetters(String letters) {
    ByteWriter keys = new ByteWriter();
    letters.chars().forEach(letter -> keys.writeField(new byte[] {(byte) letter}, 0, 1));
    return keys.asReader();
  }

  /** Most bytes are 0, so keys repeat and many differ only in length. */
  private static ByteSlices drawKeys(Random random) {
    ByteSlices keys = new ByteSlices();
    for (int remaining = 1 + random.nextInt(200); remaining > 0; remaining--) {
      byte[] key = new byte[11];
      key[random.nextInt(key.length)] = (byte) random.nextInt(-2, 3);
      keys.addSlice(key, 0, random.nextInt(key.length + 1));
    }
    return keys;
  }
}
