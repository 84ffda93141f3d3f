package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MysqlWireFormatTest {
  @ParameterizedTest
  @CsvSource({
    "one row, 07000001 00 01 00 0200 0000, 1, true",
    "info text, 09000001 00 02 00 0200 0000 0152, 2, true",
    "two-byte count, 09000001 00 fc2c01 00 0200 0000, 300, true",
    "other count, 07000001 00 00 00 0200 0000, 1, false",
    "other two-byte count, 09000001 00 fc2d01 00 0200 0000, 300, false",
    "open transaction, 07000001 00 01 00 0300 0000, 1, false",
    "further result, 07000001 00 01 00 0a00 0000, 1, false",
    "error, 07000001 ff 01 00 0200 0000, 1, false",
    "incomplete, 08000001 00 01 00 0200 0000, 1, false",
    "header only, 07000001, 1, false",
    "trailing bytes, 07000001 00 01 00 0200 0000 07, 1, false"
  })
  void recognizesOnlyAPlainAck(String description, String hex, int rowCount, boolean expected) {
    ByteBuf reply = Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex.replace(" ", "")));

    assertThat(new MysqlWireFormat().isPlainAck(reply, rowCount))
        .as(description)
        .isEqualTo(expected);
    assertThat(reply.readerIndex()).isZero();
  }
}
