package org.lossmeter.database.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.network.Resp;

class RequestParserTest {
  private static final int MAX_BYTES = 1000;

  @Property(tries = 300, seed = "1")
  void shouldParseRequestsSplitAtAnyByte(
      @ForAll @Size(max = 4) List<@Size(min = 1, max = 10) List<byte @Size(max = 90) []>> requests,
      @ForAll @IntRange(min = 1, max = 50) int chunkBytes) {
    ByteBuf input = Unpooled.buffer();
    for (List<byte[]> request : requests) {
      Resp.writeArrayHeader(input, request.size());
      request.forEach(argument -> Resp.writeBulk(input, argument));
    }
    RequestParser parser = new RequestParser();
    List<List<byte[]>> parsed = new ArrayList<>();

    while (input.isReadable()) {
      ByteBuf chunk = input.readSlice(Math.min(chunkBytes, input.readableBytes()));
      while (parser.parseRequest(chunk, RequestParser.MAX_REQUEST_BYTES)) {
        ByteSlices request = parser.getRequest();
        parsed.add(IntStream.range(0, request.getCount()).mapToObj(request::copyBytes).toList());
      }
    }

    assertThat(parsed).usingRecursiveComparison().isEqualTo(requests);
  }

  @Property(tries = 2000, seed = "2")
  void shouldAcceptADamagedRequestOnlyIfItIsStillCanonical(
      @ForAll @IntRange(max = 30) int index, @ForAll byte replacement) {
    byte[] bytes = Resp.encodeRequest(List.of("RPUSH", "key", "v"));
    bytes[index] = replacement;
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    RequestParser parser = new RequestParser();

    try {
      if (!parser.parseRequest(input, MAX_BYTES)) {
        assertThat(input.isReadable()).isFalse();
        return;
      }
    } catch (MalformedDataException refusal) {
      return;
    }

    ByteSlices request = parser.getRequest();
    ByteBuf encoded = Unpooled.buffer();
    Resp.writeArrayHeader(encoded, request.getCount());
    IntStream.range(0, request.getCount())
        .forEach(argument -> Resp.writeBulk(encoded, request.copyBytes(argument)));
    assertThat(ByteBufUtil.getBytes(encoded)).isEqualTo(Arrays.copyOf(bytes, input.readerIndex()));
  }

  @Property(tries = 3001, seed = "3")
  void shouldStopAtTheEndOfEachPipelinedRequest(@ForAll @IntRange(max = 3000) int valueLength) {
    String value = "0123456".repeat(valueLength).substring(0, valueLength);
    byte[] request = Resp.encodeRequest(List.of("RPUSH", "key", value));
    ByteBuf input = Unpooled.copiedBuffer(request, request);
    RequestParser parser = new RequestParser();

    for (int count = 1; count <= 2; count++) {
      assertThat(parser.parseRequest(input, RequestParser.MAX_REQUEST_BYTES)).isTrue();
      assertThat(parser.getRequest().getText(2)).isEqualTo(value);
      assertThat(input.readerIndex()).isEqualTo(count * request.length);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET / HTTP/1.1",
        "*0\r\n",
        "*-1",
        "*\r\n",
        "*4097",
        "*1\r\n$-1",
        "*1\r\n$1001",
        "*1\r\n$99999999999999999999",
        "*1\r\n$1\r\nab",
        "*2\r\n$1\r\na\r\n$1000"
      })
  void shouldRefuseMalformedOrOversizedInputWithoutWaitingForMore(String input) {
    assertThatThrownBy(
            () -> new RequestParser().parseRequest(Unpooled.copiedBuffer(input, UTF_8), MAX_BYTES))
        .isInstanceOf(MalformedDataException.class);
  }
}
