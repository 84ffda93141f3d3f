package org.lossmeter.database.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.lossmeter.network.SendBuffer;

class RequestParserTest {
  private static final int MAX_BYTES = 1000;

  @Property(tries = 300, seed = "1")
  void shouldParseRequestsSplitAtAnyByte(
      @ForAll @Size(max = 4) List<@Size(min = 1, max = 10) List<byte @Size(max = 90) []>> requests,
      @ForAll @IntRange(min = 1, max = 50) int chunkBytes) {
    SendBuffer input = new SendBuffer();
    for (List<byte[]> request : requests) {
      Resp.writeArrayHeader(input, request.size());
      request.forEach(argument -> Resp.writeBulk(input, argument));
    }
    RequestParser parser = new RequestParser();
    List<List<byte[]>> parsed = new ArrayList<>();

    byte[] bytes = input.toByteArray();
    byte[] chunk = new byte[chunkBytes];
    for (int offset = 0; offset < bytes.length || parser.hasInput(); offset += chunkBytes) {
      if (offset < bytes.length) {
        int length = Math.min(chunkBytes, bytes.length - offset);
        System.arraycopy(bytes, offset, chunk, 0, length);
        parser.addInput(chunk, length);
      }
      if (parser.parseRequest(RequestParser.MAX_REQUEST_BYTES)) {
        ByteSlices request = parser.getRequest();
        parsed.add(IntStream.range(0, request.getCount()).mapToObj(request::copyBytes).toList());
      }
      parser.retainInput();
      Arrays.fill(chunk, (byte) 0);
    }

    assertThat(parsed).usingRecursiveComparison().isEqualTo(requests);
  }

  @Property(tries = 2000, seed = "2")
  void shouldAcceptADamagedRequestOnlyIfItIsStillCanonical(
      @ForAll @IntRange(max = 30) int index, @ForAll byte replacement) {
    byte[] bytes = Resp.encodeRequest(List.of("RPUSH", "key", "v"));
    bytes[index] = replacement;
    RequestParser parser = createParser(bytes);

    try {
      if (!parser.parseRequest(MAX_BYTES)) {
        assertThat(parser.hasInput()).isFalse();
        return;
      }
    } catch (MalformedDataException refusal) {
      return;
    }

    ByteSlices request = parser.getRequest();
    SendBuffer encoded = new SendBuffer();
    Resp.writeArrayHeader(encoded, request.getCount());
    IntStream.range(0, request.getCount())
        .forEach(argument -> Resp.writeBulk(encoded, request.copyBytes(argument)));
    assertThat(encoded.toByteArray())
        .isEqualTo(Arrays.copyOf(bytes, bytes.length - parser.takeInput().length));
  }

  @Property(tries = 3001, seed = "3")
  void shouldStopAtTheEndOfEachPipelinedRequest(@ForAll @IntRange(max = 3000) int valueLength) {
    String value = "0123456".repeat(valueLength).substring(0, valueLength);
    byte[] request = Resp.encodeRequest(List.of("RPUSH", "key", value));
    RequestParser parser = createParser(request);
    parser.addInput(request, request.length);

    for (int count = 1; count <= 2; count++) {
      assertThat(parser.parseRequest(RequestParser.MAX_REQUEST_BYTES)).isTrue();
      assertThat(parser.getRequest().getText(2)).isEqualTo(value);
      assertThat(parser.hasInput()).isEqualTo(count == 1);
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
    assertThatThrownBy(() -> createParser(input.getBytes(UTF_8)).parseRequest(MAX_BYTES))
        .isInstanceOf(MalformedDataException.class);
  }

  private static RequestParser createParser(byte[] input) {
    RequestParser parser = new RequestParser();
    parser.addInput(input, input.length);
    return parser;
  }
}
