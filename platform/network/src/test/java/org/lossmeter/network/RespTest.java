package org.lossmeter.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RespTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 9, 10, 99_999, 100_000, Integer.MAX_VALUE, 1L << 31, Long.MAX_VALUE})
  void integerHasItsDecimalDigits(long value) {
    SendBuffer output = new SendBuffer();

    Resp.writeInteger(output, value);

    assertThat(output.toByteArray()).asString().isEqualTo(":" + value + "\r\n");
  }
}
