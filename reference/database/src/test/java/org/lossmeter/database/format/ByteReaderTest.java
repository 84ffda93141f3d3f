package org.lossmeter.database.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class ByteReaderTest {
  @Property(seed = "1")
  void shouldReadWhatWasWritten(
      @ForAll @LongRange(min = 0) long varint, @ForAll int fixed, @ForAll byte[] field) {
    ByteWriter output = new ByteWriter();
    output.writeVarint(varint);
    output.writeField(field, 0, field.length);
    output.writeInt(fixed);

    ByteReader input = output.asReader();

    assertThat(input.readVarint()).isEqualTo(varint);
    assertThat(input.readField()).isEqualTo(field);
    assertThat(input.readInt()).isEqualTo(fixed);
    assertThatThrownBy(input::readSize).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void shouldRefuseNumbersBeyondTheirRange() {
    byte[] endless = new byte[12];
    Arrays.fill(endless, (byte) 0xFF);
    ByteWriter largeSize = new ByteWriter();
    largeSize.writeVarint(1L << 31);

    assertThatThrownBy(new ByteReader(endless)::readVarint).hasMessageContaining("63 bits");
    assertThatThrownBy(largeSize.asReader()::readSize).hasMessageContaining("31 bits");
  }
}
