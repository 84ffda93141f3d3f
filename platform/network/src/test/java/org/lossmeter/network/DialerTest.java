package org.lossmeter.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.network.TestSockets.HOST;
import static org.lossmeter.network.TestSockets.acceptConnection;
import static org.lossmeter.network.TestSockets.assertReceives;
import static org.lossmeter.network.TestSockets.assertSilent;
import static org.lossmeter.network.TestSockets.connectTo;
import static org.lossmeter.network.TestSockets.createPlan;
import static org.lossmeter.network.TestSockets.createRule;
import static org.lossmeter.network.TestSockets.openListener;
import static org.lossmeter.network.TestSockets.sendText;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DialerTest {
  private static final String WORKER = "worker-1";
  private static final String DATABASE = "database-1";

  private final EventLoopGroup group = EventLoops.createGroup(1, "test");
  private final LinkTable links = new LinkTable();
  private final List<String> replies = new CopyOnWriteArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private ServerSocket listener;

  @BeforeEach
  void openDatabaseListener() throws IOException {
    listener = registerResource(openListener());
  }

  @AfterEach
  void closeResources() throws Exception {
    EventLoops.shutDownGroup(group);
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void localEndpointResetsOnlyAConnectionThatCarriedNoByte(boolean used) throws IOException {
    Socket client = connectTo(createDialer(WORKER).openLocalEndpoint(DATABASE).port());
    Socket database = registerResource(acceptConnection(listener));
    if (used) {
      sendText(database, "greeting");
      assertReceives(client, "greeting");
    }

    client.close();

    if (used) {
      assertThat(database.getInputStream().read()).isEqualTo(-1);
    } else {
      assertThatThrownBy(database.getInputStream()::read).hasMessage("Connection reset");
    }
  }

  @Test
  void workersLinkToAnotherSiteHasItsLatencyEachWay() throws Exception {
    Dialer dialer =
        createDialer(
            WORKER,
            "conditions.sites={east: [database-1, database-2, database-3], west: worker-1}",
            "conditions.site_latency=100ms");
    Socket client = registerResource(connectTo(dialer.openLocalEndpoint(DATABASE).port()));
    Socket database = registerResource(acceptConnection(listener));
    long startNanos = System.nanoTime();

    sendText(client, "write");
    assertReceives(database, "write");
    sendText(database, "ack");
    assertReceives(client, "ack");

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(200));
  }

  @Test
  void channelStaysActiveWhileStallHidesPeerClose() throws Exception {
    Channel channel = connectToDatabase(createDialer(WORKER)).sync().channel();
    links.addRule(createRule(LinkRule.Kind.STALL, DATABASE, WORKER)).join();
    try (Socket database = acceptConnection(listener)) {
      sendText(database, "ack");
    }
    assertThat(channel.closeFuture().await(150)).isFalse();
    assertThat(replies).isEmpty();

    links.removeRules("fault").join();

    await().until(() -> !channel.isOpen());
    assertThat(replies).containsExactly("ack");
  }

  @Test
  void deliversNoHeldReplyAfterLocalClose() throws Exception {
    Channel channel = connectToDatabase(createDialer(WORKER)).sync().channel();
    links.addRule(createRule(LinkRule.Kind.STALL, DATABASE, WORKER)).join();
    sendText(registerResource(acceptConnection(listener)), "ack");
    await().until(() -> TestSockets.sumCounts(links, "fault") > 0);

    channel.close().sync();
    links.removeRules("fault").join();

    assertThat(replies).isEmpty();
  }

  @Test
  void connectTimesOutUnderStall() throws InterruptedException {
    links.addRule(createRule(LinkRule.Kind.STALL, WORKER, DATABASE)).join();

    assertThat(connectToDatabase(createDialer(WORKER)).await().cause())
        .isInstanceOf(ConnectException.class)
        .hasMessageContaining("timed out");
  }

  @Test
  void localEndpointObeysLinkRules() throws IOException {
    Socket driver =
        registerResource(connectTo(createDialer("controller").openLocalEndpoint(DATABASE).port()));
    Socket database = registerResource(acceptConnection(listener));
    links.addRule(createRule(LinkRule.Kind.STALL, "controller", DATABASE)).join();
    sendText(driver, "query");
    assertSilent(database);

    links.removeRules("fault").join();

    assertReceives(database, "query");
  }

  @Test
  void replyStallDropsRepliesButNotRequests() throws Exception {
    Channel channel =
        connectToDatabase(
                createDialer(WORKER, "conditions.timeout_share=0.4", "load.timeout=100ms"))
            .sync()
            .channel();
    Socket database = registerResource(acceptConnection(listener));

    await()
        .during(Duration.ofMillis(400))
        .until(
            () -> {
              sendText(database, "ack");
              return !replies.removeIf(reply -> true);
            });

    channel.writeAndFlush(Unpooled.copiedBuffer("write", UTF_8));
    assertReceives(database, "write");
  }

  @Test
  void tapSeesOnlyTheRepliesThatReachTheClient() throws Exception {
    ServerSocket tapListener = registerResource(openListener());
    connectToDatabase(createDialer(WORKER, "load.tap=" + HOST + ":" + tapListener.getLocalPort()));
    Socket clientSide = registerResource(acceptConnection(tapListener));
    Socket databaseSide = connectToTapTarget(clientSide);
    Socket database = registerResource(acceptConnection(listener));
    sendText(clientSide, "HTTP/1.1 200 OK\r\n\r\n");

    links.addRule(createRule(LinkRule.Kind.STALL, DATABASE, WORKER)).join();
    sendText(database, "ack");
    assertSilent(databaseSide);
    links.removeRules("fault").join();
    assertReceives(databaseSide, "ack");
    sendText(clientSide, "ack");

    await().untilAsserted(() -> assertThat(replies).containsExactly("ack"));
  }

  @Test
  void clientLearnsOfAReplyStallBehindTheTap() throws Exception {
    ServerSocket tapListener = registerResource(openListener());
    ReplyDelivery delivery = new ReplyDelivery();
    createDialer(
            WORKER,
            "load.tap=" + HOST + ":" + tapListener.getLocalPort(),
            "conditions.timeout_share=0.4",
            "load.timeout=100ms")
        .connectClient(DATABASE, group.next(), new ChannelInboundHandlerAdapter(), delivery);
    Socket clientSide = registerResource(acceptConnection(tapListener));
    connectToTapTarget(clientSide);
    sendText(clientSide, "HTTP/1.1 200 OK\r\n\r\n");
    assertThat(delivery.isStalled()).isFalse();

    sendText(registerResource(acceptConnection(listener)), "ack");

    await().until(delivery::isStalled);
  }

  /** Reads a CONNECT request as a tap does, and connects to its target. */
  private Socket connectToTapTarget(Socket clientSide) throws IOException {
    List<String> header =
        new BufferedReader(new InputStreamReader(clientSide.getInputStream(), UTF_8))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .toList();
    assertThat(header).contains("X-Lossmeter-Node: database-1");
    Matcher request =
        Pattern.compile("CONNECT 127\\.0\\.0\\.1:(\\d+) HTTP/1\\.1").matcher(header.get(0));
    assertThat(request.matches()).as(header.get(0)).isTrue();
    return registerResource(connectTo(Integer.parseInt(request.group(1))));
  }

  private Dialer createDialer(String selfName, String... overrides) {
    return registerResource(new Dialer(createPlan(listener, overrides), selfName, links));
  }

  private ChannelFuture connectToDatabase(Dialer dialer) {
    return dialer.connect(
        DATABASE,
        group.next(),
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            replies.add(bytes.toString(UTF_8));
          }
        });
  }

  private <T extends AutoCloseable> T registerResource(T resource) {
    resources.add(resource);
    return resource;
  }
}
