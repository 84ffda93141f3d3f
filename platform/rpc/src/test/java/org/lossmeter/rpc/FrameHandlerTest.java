package org.lossmeter.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.Listeners;
import org.lossmeter.network.channel.Channels;

class FrameHandlerTest {
  private static final String HOST = "127.0.0.1";
  private static final Handshake HANDSHAKE = new Handshake("attempt", "secret");
  private static final int MAX_FRAME_BYTES = 1 << 17;
  private static final int REFUSED_FRAME_BYTES = 1_000;

  private final EventLoopGroup group = EventLoops.createPacedGroup("frames", () -> false);
  private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
  private final AtomicInteger requestCount = new AtomicInteger();

  @AfterEach
  void shutDownGroup() {
    EventLoops.shutDownGroup(group);
  }

  /** Long bursts fill the socket's buffer, so frames are sent and received in parts. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 600})
  void echoesFramesOfAllSizesInOrder(int burstLength) throws Exception {
    Channel channel = connectClient(HANDSHAKE);
    Peer client = channel.pipeline().get(Peer.class);
    Random random = new Random(burstLength);
    for (int sentCount = 0; sentCount < 1_200; sentCount += burstLength) {
      List<byte[]> burst =
          Stream.generate(() -> new byte[random.nextInt(MAX_FRAME_BYTES >> random.nextInt(17))])
              .filter(content -> content.length != REFUSED_FRAME_BYTES)
              .limit(burstLength)
              .toList();
      burst.forEach(random::nextBytes);

      group.execute(() -> burst.forEach(client::sendContent));

      for (byte[] expected : burst) {
        assertThat(replies.poll(60, TimeUnit.SECONDS)).isEqualTo(expected);
      }
    }
  }

  @Test
  void deliversNoFrameWithoutTheHandshake() throws Exception {
    connectClient(new Handshake("attempt", "wrong")).closeFuture().get(60, TimeUnit.SECONDS);

    assertThat(requestCount).hasValue(0);
    assertThat(replies).isEmpty();
  }

  @Test
  void closesTheConnectionIfAFrameIsRefused() throws Exception {
    Channel channel = connectClient(HANDSHAKE);
    Peer client = channel.pipeline().get(Peer.class);
    group.execute(() -> client.sendContent(new byte[1]));
    assertThat(replies.poll(60, TimeUnit.SECONDS)).hasSize(1);

    group.execute(() -> client.sendContent(new byte[REFUSED_FRAME_BYTES]));

    channel.closeFuture().get(60, TimeUnit.SECONDS);
    assertThat(replies).isEmpty();
  }

  private Channel connectClient(Handshake handshake) throws Exception {
    Channel listener =
        Listeners.bind(
            group,
            HOST,
            0,
            Channels.createInitializer(
                channel -> {
                  FrameServer.configure(channel.pipeline(), HANDSHAKE, MAX_FRAME_BYTES);
                  channel.pipeline().addLast(new Peer(channel));
                }));
    return Channels.connect(
            new Endpoint(HOST, Listeners.getPort(listener)),
            group.next(),
            channel -> {
              channel.config().setOption(ChannelOption.SO_SNDBUF, MAX_FRAME_BYTES);
              FrameClient.configure(channel.pipeline(), handshake, MAX_FRAME_BYTES);
              channel.pipeline().addLast(new Peer(channel));
            })
        .sync()
        .channel();
  }

  /** Echoes after each read on an accepted channel, and collects the replies on the other. */
  private final class Peer extends FrameHandler {
    private final boolean accepted;
    private final List<byte[]> requests = new ArrayList<>();

    Peer(Channel channel) {
      super(channel);
      accepted = channel.parent() != null;
    }

    void sendContent(byte[] content) {
      writeFrame(allocateFrame(0).writeBytes(content));
    }

    @Override
    protected void handleReadEnd() {
      requests.forEach(this::sendContent);
      requests.clear();
    }

    @Override
    protected void handleFrame(ByteBuf frame) {
      if (frame.readableBytes() == REFUSED_FRAME_BYTES) {
        throw new IllegalArgumentException("refused frame");
      }
      if (accepted) {
        requestCount.incrementAndGet();
        requests.add(ByteBufUtil.getBytes(frame));
      } else {
        replies.add(ByteBufUtil.getBytes(frame));
      }
    }
  }
}
