package org.lossmeter.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.network.channel.Channels;

class FramingTest {
  private static final Handshake HANDSHAKE = new Handshake("attempt", "secret");
  private static final int MAX_FRAME_BYTES = 4_096;

  @Property(tries = 100, seed = "1")
  void decodesFramesWhateverTheSegmentSize(
      @ForAll List<byte[]> expected, @ForAll @IntRange(min = 1, max = 500) int segmentBytes) {
    ByteBuf stream = encodeFrames(expected);
    EmbeddedChannel server = createServer();

    while (stream.isReadable()) {
      server.writeInbound(
          Unpooled.copiedBuffer(stream.readSlice(Math.min(segmentBytes, stream.readableBytes()))));
    }

    assertThat(readFrames(server)).containsExactlyElementsOf(expected);
  }

  @Property(tries = 20, seed = "1")
  void deliversNothingAfterMalformedHandshake(@ForAll byte[] firstFrame) {
    EmbeddedChannel server = createServer();

    server.writeInbound(
        Unpooled.buffer()
            .writeInt(firstFrame.length)
            .writeBytes(firstFrame)
            .writeBytes(encodeFrames(List.of(new byte[1]))));

    assertThat(server.isOpen()).isFalse();
    assertThat(readFrames(server)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {MAX_FRAME_BYTES + 1, Integer.MAX_VALUE, Integer.MIN_VALUE, -1})
  void closesAtOversizedLengthWithoutWaitingForContent(int length) {
    EmbeddedChannel server = createServer();

    server.writeInbound(encodeFrames(List.of(new byte[MAX_FRAME_BYTES])).writeInt(length));

    assertThat(server.isOpen()).isFalse();
    assertThat(readFrames(server)).containsExactly(new byte[MAX_FRAME_BYTES]);
  }

  @Test
  void appliesSmallerLimitBeforeHandshake() {
    EmbeddedChannel server = createServer();

    server.writeInbound(Unpooled.copyInt(MAX_FRAME_BYTES));

    assertThat(server.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsIdleConnectionOnlyAfterHandshake(boolean handshakeSent) {
    EmbeddedChannel server = createServer();
    if (handshakeSent) {
      server.writeInbound(encodeFrames(List.of()));
    }

    server.advanceTimeBy(1, TimeUnit.MINUTES);
    server.runPendingTasks();

    assertThat(server.isOpen()).isEqualTo(handshakeSent);
    assertThat(readFrames(server)).isEmpty();
  }

  private static EmbeddedChannel createServer() {
    EmbeddedChannel server = new EmbeddedChannel();
    FrameServer.configure(server.pipeline(), HANDSHAKE, MAX_FRAME_BYTES);
    return server;
  }

  private static ByteBuf encodeFrames(List<byte[]> frames) {
    EmbeddedChannel client =
        new EmbeddedChannel(
            Channels.createInitializer(
                channel -> FrameClient.configure(channel.pipeline(), HANDSHAKE, MAX_FRAME_BYTES)));
    frames.forEach(frame -> client.writeOutbound(Unpooled.wrappedBuffer(frame)));
    ByteBuf stream = Unpooled.buffer();
    client.outboundMessages().forEach(message -> stream.writeBytes((ByteBuf) message));
    client.finishAndReleaseAll();
    return stream;
  }

  private static List<byte[]> readFrames(EmbeddedChannel server) {
    List<byte[]> frames =
        server.inboundMessages().stream()
            .map(message -> ByteBufUtil.getBytes((ByteBuf) message))
            .toList();
    server.finishAndReleaseAll();
    return frames;
  }
}
