package org.lossmeter.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "-12, -12",
    "-999999999999999999, -999999999999999999",
    "9999999999999999999, 7",
    "'', 7",
    "-, 7",
    "+1, 7",
    "1.5, 7",
    "1e3, 7"
  })
  void readsOnlyUpTo18AsciiDigitsAsANumber(String text, long expected) {
    assertThat(new Event("worker-1", "kind", "", Map.of("key", text)).readNumber("key", 7))
        .isEqualTo(expected);
  }
}
