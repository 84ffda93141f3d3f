package org.lossmeter.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.network.TestSockets.HOST;
import static org.lossmeter.network.TestSockets.acceptConnection;
import static org.lossmeter.network.TestSockets.assertClosed;
import static org.lossmeter.network.TestSockets.assertReceives;
import static org.lossmeter.network.TestSockets.assertSilent;
import static org.lossmeter.network.TestSockets.connectTo;
import static org.lossmeter.network.TestSockets.createRule;
import static org.lossmeter.network.TestSockets.openListener;
import static org.lossmeter.network.TestSockets.sendText;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.ProxyPlan;

@Timeout(60)
class LinkProxyTest {
  private static final String DIALER = "database-2";
  private static final String TARGET = "database-1";

  private final EventLoopGroup group = EventLoops.createGroup(1, "test");
  private final LinkTable links = new LinkTable();
  private final Map<String, Socket> sockets = new HashMap<>();
  private final Set<String> unpowered = ConcurrentHashMap.newKeySet();
  private ServerSocket listener;
  private LinkProxy proxy;

  @BeforeEach
  void connectThroughProxy() throws IOException {
    listener = openListener();
    links.setPowerCheck(process -> !unpowered.contains(process));
    proxy =
        LinkProxy.start(
            group,
            HOST,
            new ProxyPlan(DIALER, TARGET, new Endpoint(HOST, 0)),
            new Endpoint(HOST, listener.getLocalPort()),
            links,
            Duration.ofNanos(250_000));
    sockets.put(DIALER, connectTo(proxy.getPort()));
    sockets.put(TARGET, acceptConnection(listener));
    sendText(sockets.get(DIALER), "hello");
    assertReceives(sockets.get(TARGET), "hello");
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets.values()) {
      socket.close();
    }
    proxy.close();
    listener.close();
    EventLoops.shutDownGroup(group);
  }

  @ParameterizedTest
  @CsvSource({DIALER + "," + TARGET, TARGET + "," + DIALER})
  void noByteLeavesAProcessWithoutPowerBeforeAnyRuleIsAdded(String sender, String receiver)
      throws IOException {
    unpowered.add(sender);

    sendText(sockets.get(sender), "confirmation");
    assertSilent(sockets.get(receiver));

    unpowered.clear();
    links.refreshLinks().join();
    assertReceives(sockets.get(receiver), "confirmation");
  }

  static Stream<Arguments> listDirections() {
    return Stream.of(Arguments.of(DIALER, TARGET), Arguments.of(TARGET, DIALER));
  }

  static Stream<Arguments> listHoldingRules() {
    return Stream.of(LinkRule.Kind.STALL, LinkRule.Kind.DELAY)
        .flatMap(
            kind ->
                Stream.of(Arguments.of(kind, DIALER, TARGET), Arguments.of(kind, TARGET, DIALER)));
  }

  @ParameterizedTest
  @MethodSource("listHoldingRules")
  void holdsBytesAndCloseInOneDirectionUntilRuleIsRemoved(
      LinkRule.Kind kind, String sender, String receiver) throws IOException {
    links.addRule(createRule(kind, sender, receiver)).join();
    sendText(sockets.get(sender), "held");
    sendText(sockets.get(receiver), "reverse");
    assertReceives(sockets.get(sender), "reverse");
    sockets.get(sender).close();
    assertSilent(sockets.get(receiver));
    await().until(() -> TestSockets.sumCounts(links, "fault") > 0);

    links.removeRules("fault").join();

    assertReceives(sockets.get(receiver), "held");
    assertClosed(sockets.get(receiver));
    assertThat(TestSockets.sumCounts(links, "fault")).isEqualTo(4);
  }

  @ParameterizedTest
  @MethodSource("listDirections")
  void stallHidesResetFromReceiverThatKeepsWriting(String sender, String receiver)
      throws IOException {
    links.addRule(createRule(LinkRule.Kind.STALL, sender, receiver)).join();
    sockets.get(sender).setSoLinger(true, 0);
    sockets.get(sender).close();
    for (int index = 0; index < 2; index++) {
      sendText(sockets.get(receiver), "ping");
      assertSilent(sockets.get(receiver));
    }

    links.removeRules("fault").join();

    assertClosed(sockets.get(receiver));
  }

  @ParameterizedTest
  @MethodSource("listHoldingRules")
  void discardsHeldBytesOfDeadSender(LinkRule.Kind kind, String sender, String receiver)
      throws IOException {
    links.addRule(createRule(kind, sender, receiver)).join();
    sendText(sockets.get(sender), "held");
    await().until(() -> TestSockets.sumCounts(links, "fault") > 0);

    links.discardFrom(sender).join();
    links.removeRules("fault").join();

    assertClosed(sockets.get(receiver));
  }

  @ParameterizedTest
  @MethodSource("listDirections")
  void discardsBytesThatArriveFromSocketBuffersAfterSenderDied(String sender, String receiver)
      throws IOException {
    links.addRule(createRule(LinkRule.Kind.STALL, sender, receiver)).join();
    links.discardFrom(sender).join();
    sendText(sockets.get(sender), "late");
    assertSilent(sockets.get(receiver));

    links.removeRules("fault").join();

    assertClosed(sockets.get(receiver));
  }

  @Test
  void keepsHeldBytesWhenAnotherProcessDies() throws IOException {
    links.addRule(createRule(LinkRule.Kind.STALL, TARGET, DIALER)).join();
    sendText(sockets.get(TARGET), "held");

    links.discardFrom("database-3").join();
    links.removeRules("fault").join();

    assertReceives(sockets.get(DIALER), "held");
  }

  @ParameterizedTest
  @MethodSource("listDirections")
  void boundsHeldBytesAndThenDeliversAllInOrder(String sender, String receiver) throws Exception {
    byte[] expected = new byte[48 << 20];
    new SplittableRandom(1).nextBytes(expected);
    links.addRule(createRule(LinkRule.Kind.STALL, sender, receiver)).join();
    ExecutorService executor = Executors.newSingleThreadExecutor();
    Future<?> written =
        executor.submit(
            () -> {
              try (OutputStream output = sockets.get(sender).getOutputStream()) {
                output.write(expected);
              }
              return null;
            });
    executor.shutdown();
    await().until(() -> TestSockets.sumCounts(links, "fault") > 900_000);
    assertSilent(sockets.get(receiver));
    assertThat(TestSockets.sumCounts(links, "fault")).isLessThan(2 << 20);

    links.removeRules("fault").join();

    assertThat(Arrays.mismatch(sockets.get(receiver).getInputStream().readAllBytes(), expected))
        .isEqualTo(-1);
    written.get();
  }

  @Test
  void deliversDelayedBytesAfterTheDelay() throws IOException {
    Duration delay = Duration.ofMillis(200);
    links
        .addRule(new LinkRule("fault", Set.of(TARGET), Set.of(DIALER), LinkRule.Kind.DELAY, delay))
        .join();
    long startNanos = System.nanoTime();

    sendText(sockets.get(TARGET), "late");

    assertReceives(sockets.get(DIALER), "late");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(delay);
  }

  @Test
  void lossyLinkHoldsBytesInOrderUntilTheirRetransmission() throws IOException {
    links
        .addRule(
            new LinkRule(
                "fault", Set.of(TARGET), Set.of(DIALER), LinkRule.Kind.LOSS, Duration.ZERO, 0, 1))
        .join();

    sendText(sockets.get(TARGET), "first");
    sendText(sockets.get(TARGET), "second");
    sendText(sockets.get(DIALER), "reverse");

    assertReceives(sockets.get(TARGET), "reverse");
    assertSilent(sockets.get(DIALER));
    links.removeRules("fault").join();
    assertReceives(sockets.get(DIALER), "firstsecond");
  }

  @Test
  void limitedLinkDeliversEveryByteNoFasterThanItsBandwidth() throws IOException {
    links
        .addRule(
            new LinkRule(
                "fault",
                Set.of(TARGET),
                Set.of(DIALER),
                LinkRule.Kind.LIMIT,
                Duration.ZERO,
                10_000,
                0))
        .join();
    String text = "0123456".repeat(500);
    long startNanos = System.nanoTime();

    sendText(sockets.get(TARGET), text);

    assertReceives(sockets.get(DIALER), text);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(330));
    assertThat(TestSockets.sumCounts(links, "fault")).isEqualTo(text.length());
  }

  @Test
  void stallCountsTheBytesThatWereAlreadyInFlight() throws IOException {
    links
        .addRule(
            new LinkRule(
                "latency",
                Set.of(TARGET),
                Set.of(DIALER),
                LinkRule.Kind.DELAY,
                Duration.ofHours(1)))
        .join();
    sendText(sockets.get(TARGET), "probe");
    await().until(() -> TestSockets.sumCounts(links, "latency") == 5);

    links.addRule(createRule(LinkRule.Kind.STALL, TARGET, DIALER)).join();

    assertThat(TestSockets.sumCounts(links, "fault")).isEqualTo(5);
    assertThat(TestSockets.sumCounts(links, "latency")).isEqualTo(5);
  }

  @Test
  void stallDefersNewConnection() throws IOException {
    links.addRule(createRule(LinkRule.Kind.STALL, TARGET, DIALER)).join();
    try (Socket client = connectTo(proxy.getPort())) {
      sendText(client, "early");
      await().until(() -> TestSockets.sumCounts(links, "fault") > 0);
      assertSilent(client);

      links.removeRules("fault").join();

      try (Socket server = acceptConnection(listener)) {
        assertReceives(server, "early");
      }
    }
  }

  @Test
  void stallHidesRefusedConnect() throws IOException {
    links.addRule(createRule(LinkRule.Kind.STALL, TARGET, DIALER)).join();
    listener.close();
    try (Socket client = connectTo(proxy.getPort())) {
      assertSilent(client);
    }
  }

  @Test
  void resetClosesExistingAndNewConnections() throws IOException {
    links.addRule(createRule(LinkRule.Kind.RESET, TARGET, DIALER)).join();

    sockets.values().forEach(TestSockets::assertClosed);
    try (Socket client = connectTo(proxy.getPort())) {
      assertClosed(client);
    }
    assertThat(TestSockets.sumCounts(links, "fault")).isEqualTo(2);
  }
}
