package org.lossmeter.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.network.TestSockets.acceptConnection;
import static org.lossmeter.network.TestSockets.assertClosed;
import static org.lossmeter.network.TestSockets.assertReceives;
import static org.lossmeter.network.TestSockets.assertSilent;
import static org.lossmeter.network.TestSockets.createPlan;
import static org.lossmeter.network.TestSockets.createRule;
import static org.lossmeter.network.TestSockets.openListener;
import static org.lossmeter.network.TestSockets.sendText;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lossmeter.network.channel.DirectSocket;

/** Each test starts with a connection that has already skipped its pipeline. */
@Timeout(60)
class DirectHandlerTest {
  private static final String WORKER = "worker-1";
  private static final String DATABASE = "database-1";

  private final EventLoopGroup group = EventLoops.createPacedGroup("test", () -> false);
  private final LinkTable links = new LinkTable();
  private final ReplyDelivery delivery = new ReplyDelivery();
  private final List<String> replies = new CopyOnWriteArrayList<>();
  private final DirectHandler handler =
      new DirectHandler() {
        @Override
        public void receiveBytes(byte[] bytes, int length) throws IOException {
          replies.add(new String(bytes, 0, length, UTF_8));
          if (bytes[0] == '!') {
            throw new IOException("unexpected reply");
          }
        }
      };
  private final Set<String> unpowered = ConcurrentHashMap.newKeySet();
  private Channel channel;
  private Socket database;

  @BeforeEach
  void connectClient() throws Exception {
    links.setReceiverPowerCheck(process -> !unpowered.contains(process));
    try (ServerSocket listener = openListener()) {
      channel =
          new Dialer(createPlan(listener), WORKER, links)
              .connectClient(DATABASE, group.next(), handler, delivery)
              .sync()
              .channel();
      database = acceptConnection(listener);
    }
    assertThat(receiveDirectly()).isZero();
  }

  @AfterEach
  void closeResources() throws IOException {
    EventLoops.shutDownGroup(group);
    database.close();
  }

  @Test
  void stallHoldsBothDirectionsUntilItsRuleIsRemoved() throws Exception {
    links.addRule(createRule(LinkRule.Kind.STALL, WORKER, DATABASE)).join();
    sendRequest("first");
    links.addRule(createRule(LinkRule.Kind.STALL, DATABASE, WORKER)).join();
    sendText(database, "ack");
    assertSilent(database);
    assertThat(replies).isEmpty();

    links.removeRules("fault").join();
    sendRequest("second");

    assertReceives(database, "firstsecond");
    awaitReplies("ack");
    assertThat(receiveDirectly()).isZero();
  }

  @Test
  void noRequestReachesAProcessWithoutPowerButItsEarlierReplyArrives() throws Exception {
    assertThat(group.submit(handler::trySuspendEvents).get()).isTrue();
    sendText(database, "ack");
    unpowered.add(DATABASE);

    sendRequest("first");
    group.submit(handler::resumeEvents).sync();

    assertSilent(database);
    awaitReplies("ack");
    unpowered.clear();
    sendRequest("second");
    assertReceives(database, "firstsecond");
  }

  @Test
  void requestsKeepTheirOrderWhenTheSocketIsFull() throws Exception {
    List<String> requests =
        IntStream.range(1000, 4000).mapToObj(index -> (index + ",").repeat(1000)).toList();
    for (String request : requests) {
      sendRequest(request);
    }
    assertThat(group.submit(handler::isChannelWritable).get()).isFalse();

    for (String request : requests) {
      assertReceives(database, request);
      sendRequest("x");
    }
    assertReceives(database, "x".repeat(requests.size()));
  }

  @Test
  void repliesBeforeAResetAreDelivered() throws Exception {
    sendText(database, "ack".repeat(100_000));
    awaitReplies("ack".repeat(100_000));
    sendText(database, "last");
    database.setSoLinger(true, 0);
    database.close();

    channel.closeFuture().sync();
    assertThat(String.join("", replies)).endsWith("acklast");
    assertThat(delivery.isDrained()).isTrue();
    assertThat(receiveDirectly()).isEqualTo(DirectSocket.NEEDS_EVENT);
  }

  @Test
  void protocolErrorReachesTheHandlerAlthoughTheLinkIgnoresSocketErrors() throws Exception {
    sendText(database, "!");

    assertClosed(database);
  }

  @Test
  void suspendedSocketIsReadOnlyByPollsUntilItsEventsResume() throws Exception {
    assertThat(group.submit(handler::trySuspendEvents).get()).isTrue();
    sendText(database, "first");
    assertSilent(database);
    assertThat(replies).isEmpty();
    await().until(() -> receiveDirectly() > 0);

    sendText(database, "second");
    database.close();
    group.submit(handler::resumeEvents).sync();

    channel.closeFuture().sync();
    assertThat(replies).containsExactly("first", "second");
  }

  @Test
  void shutdownClosesASuspendedSocket() throws Exception {
    assertThat(group.submit(handler::trySuspendEvents).get()).isTrue();

    EventLoops.shutDownGroup(group);

    assertClosed(database);
  }

  private int receiveDirectly() throws Exception {
    return group.submit(handler::tryReceive).get();
  }

  private void sendRequest(String text) throws InterruptedException {
    group.submit(() -> handler.sendBytes(text.getBytes(UTF_8), text.length())).sync();
  }

  private void awaitReplies(String expectedText) {
    await().until(() -> String.join("", replies).equals(expectedText));
  }
}
