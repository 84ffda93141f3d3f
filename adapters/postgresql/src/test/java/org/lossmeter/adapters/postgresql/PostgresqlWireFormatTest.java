package org.lossmeter.adapters.postgresql;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class PostgresqlWireFormatTest {
  private static final String COMPLETE = "C\0\0\0\17INSERT 0 1\0";
  private static final String READY = "Z\0\0\0\5";

  @Test
  void recognizesOnlyAPlainAck() {
    assertThat(isPlainAck(COMPLETE + READY + "I", 1)).isTrue();
    assertThat(isPlainAck(COMPLETE + READY + "I", 2)).isFalse();
    assertThat(isPlainAck(COMPLETE + READY + "T", 1)).isFalse();
    assertThat(isPlainAck(COMPLETE, 1)).isFalse();
    assertThat(isPlainAck(COMPLETE + READY + "IE", 1)).isFalse();
    assertThat(isPlainAck("N\0\0\0\5\0" + COMPLETE + READY + "I", 1)).isFalse();
  }

  private static boolean isPlainAck(String reply, int rowCount) {
    return new PostgresqlWireFormat().isPlainAck(Unpooled.copiedBuffer(reply, US_ASCII), rowCount);
  }
}
