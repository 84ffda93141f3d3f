package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.recording.RowSink;

class BinlogDecoderTest {
  private static final ProbeTable TABLE = new ProbeTable("probes");
  private static final int START_OFFSET = 4;
  private static final int XID_BYTES = 8;

  @Property(seed = "1", tries = 200)
  void rowAppearsAtItsCommitEvenIfInnerEventsHaveNoPosition(
      @ForAll byte[] key, @ForAll byte[] value) throws IOException {
    BinlogDecoder decoder = new BinlogDecoder(TABLE, START_OFFSET);
    List<byte[]> columns = new ArrayList<>();
    RowSink sink =
        (rowKey, keyOffset, keyLength, rowValue, valueOffset, valueLength) ->
            columns.addAll(List.of(rowKey, rowValue));
    byte[] tableMap =
        createEvent(19, 0, ("\1\0\0\0\0\0\0\0" + "\11lossmeter\0" + "\6probes\0").getBytes(UTF_8));
    ByteBuffer row = ByteBuffer.allocate(17 + key.length + value.length);
    row.order(ByteOrder.LITTLE_ENDIAN)
        .putLong(1)
        .put(new byte[] {3, 7, 0})
        .putShort((short) key.length)
        .put(key);
    row.putShort((short) value.length).put((byte) 0).put(value);
    byte[] write = createEvent(23, 0, row.array());
    int endOffset =
        START_OFFSET + tableMap.length + write.length + BinlogDecoder.HEADER_BYTES + XID_BYTES;

    decoder.decodeEvent(tableMap, sink);
    decoder.decodeEvent(write, sink);
    assertThat(columns).isEmpty();
    decoder.decodeEvent(createEvent(16, endOffset, new byte[XID_BYTES]), sink);

    assertThat(columns).containsExactly(key, value);
    assertThat(decoder.getNextOffset()).isEqualTo(endOffset);
    assertThatThrownBy(
            () -> decoder.decodeEvent(createEvent(16, endOffset + 100, new byte[XID_BYTES]), sink))
        .hasMessageContaining("expected an event at offset " + endOffset);
  }

  @ParameterizedTest
  @CsvSource({"15 35 33 15, 2", "15 163 161 162, 3", "15 163 161, 3"})
  void fileHeaderEndsBeforeTheFirstTransaction(String eventTypes, int expectedEventCount)
      throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(new byte[START_OFFSET]);
    for (String type : eventTypes.split(" ", -1)) {
      file.writeBytes(createEvent(Integer.parseInt(type), 0, new byte[10]));
    }

    assertThat(BinlogDecoder.findHeaderEnd(new ByteArrayInputStream(file.toByteArray())))
        .isEqualTo(START_OFFSET + expectedEventCount * (BinlogDecoder.HEADER_BYTES + 10L));
  }

  private static byte[] createEvent(int type, int endPosition, byte[] body) {
    int length = BinlogDecoder.HEADER_BYTES + body.length;
    return allocateBuffer(length)
        .putInt(1)
        .put((byte) type)
        .putInt(1)
        .putInt(length)
        .putInt(endPosition)
        .putShort((short) 0)
        .put(body)
        .array();
  }

  private static ByteBuffer allocateBuffer(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
