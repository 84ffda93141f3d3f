package org.lossmeter.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.network.TestSockets.acceptConnection;
import static org.lossmeter.network.TestSockets.createPlan;
import static org.lossmeter.network.TestSockets.createRule;
import static org.lossmeter.network.TestSockets.openListener;
import static org.lossmeter.network.TestSockets.sendText;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** A task that blocks the event loop stands in for a stopped or starved worker. */
@Timeout(60)
class SocketDrainTest {
  private static final String WORKER = "worker-1";
  private static final String DATABASE = "database-1";
  private static final long LOOPBACK_DELIVERY_MILLIS = 100;

  private final EventLoopGroup group = EventLoops.createPacedGroup("test", () -> false);
  private final LinkTable links = new LinkTable();
  private final ReplyDelivery delivery = new ReplyDelivery();
  private final List<String> replies = new CopyOnWriteArrayList<>();
  private Channel channel;
  private Socket database;

  @BeforeEach
  void connectClient() throws Exception {
    ChannelHandler recorder =
        new DirectHandler() {
          @Override
          public void receiveBytes(byte[] bytes, int length) {
            replies.add(new String(bytes, 0, length, UTF_8));
          }
        };
    try (ServerSocket listener = openListener()) {
      channel =
          new Dialer(createPlan(listener), WORKER, links)
              .connectClient(DATABASE, group.next(), recorder, delivery)
              .sync()
              .channel();
      database = acceptConnection(listener);
    }
  }

  @AfterEach
  void closeResources() throws IOException {
    EventLoops.shutDownGroup(group);
    database.close();
  }

  @Test
  void closeReadsTheQueuedReplies() throws Exception {
    blockEventLoop(
        () -> {
          deliverReply("ack".repeat(5_000));
          channel.close();
        });

    assertDrained("ack".repeat(5_000));
  }

  @Test
  void socketRefusesAReplyBetweenTheLastReadAndTheClose() throws Exception {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {
                await()
                    .untilAsserted(
                        () -> assertThatIOException().isThrownBy(() -> sendText(database, "late")));
                context.close(promise);
              }
            });
    deliverReply("ack");

    channel.close().sync();

    assertDrained("ack");
  }

  @Test
  void writeErrorDiscardsNoReplyThatPrecededTheReset() throws Exception {
    blockEventLoop(
        () -> {
          replyAndReset();
          channel.writeAndFlush(Unpooled.copiedBuffer("write", UTF_8));
        });

    assertDrained("ack");
  }

  @Test
  void closeReadsTheRepliesThatPrecededAReset() throws Exception {
    blockEventLoop(
        () -> {
          replyAndReset();
          channel.close();
        });

    assertDrained("ack");
  }

  @Test
  void newRuleHoldsBackNoReplyThatHadArrived() throws Exception {
    blockEventLoop(
        () -> {
          deliverReply("ack");
          links.addRule(createRule(LinkRule.Kind.STALL, DATABASE, WORKER)).thenRun(channel::close);
        });

    assertDrained("ack");
  }

  @Test
  void replyInAStalledLinkHasNotArrived() throws Exception {
    links.addRule(createRule(LinkRule.Kind.STALL, DATABASE, WORKER)).join();
    blockEventLoop(
        () -> {
          deliverReply("ack");
          channel.close();
        });

    assertDrained("");
  }

  @Test
  void closeDeliversADelayedReplyWhoseTimerIsLate() throws Exception {
    Duration delay = Duration.ofMillis(100);
    links
        .addRule(
            new LinkRule("fault", Set.of(DATABASE), Set.of(WORKER), LinkRule.Kind.DELAY, delay))
        .join();
    blockEventLoop(
        () -> {
          channel.pipeline().fireChannelRead(Unpooled.copiedBuffer("ack", UTF_8));
          Thread.sleep(2 * delay.toMillis());
          channel.close();
        });

    assertDrained("ack");
  }

  private void blockEventLoop(Executable task) throws InterruptedException {
    group.submit(() -> Assertions.assertDoesNotThrow(task)).sync();
  }

  private void deliverReply(String text) throws Exception {
    sendText(database, text);
    Thread.sleep(LOOPBACK_DELIVERY_MILLIS);
  }

  private void replyAndReset() throws Exception {
    deliverReply("ack");
    database.setSoLinger(true, 0);
    database.close();
    Thread.sleep(LOOPBACK_DELIVERY_MILLIS);
  }

  private void assertDrained(String expectedText) throws InterruptedException {
    channel.closeFuture().sync();
    assertThat(String.join("", replies)).isEqualTo(expectedText);
    assertThat(delivery.isDrained()).isTrue();
  }
}
