package org.lossmeter.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.network.TestSockets.HOST;
import static org.lossmeter.network.TestSockets.assertClosed;
import static org.lossmeter.network.TestSockets.assertReceives;
import static org.lossmeter.network.TestSockets.connectTo;
import static org.lossmeter.network.TestSockets.createRule;

import io.netty.channel.EventLoopGroup;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkRule;

/** Public so that the server can call {@link TestApi} by reflection. */
@Timeout(60)
public class RpcTest {
  private static final Handshake HANDSHAKE = new Handshake("attempt", "secret");

  public interface TestApi {
    CompletableFuture<List<LinkRule>> repeatRule(LinkRule rule, int count);

    CompletableFuture<byte[]> echoBytes(byte @Nullable [] bytes);

    CompletableFuture<Void> throwException(String message);

    CompletableFuture<Void> withholdReply();
  }

  private final class TestService implements TestApi {
    @Override
    public CompletableFuture<List<LinkRule>> repeatRule(LinkRule rule, int count) {
      return CompletableFuture.completedFuture(Collections.nCopies(count, rule));
    }

    @Override
    public CompletableFuture<byte[]> echoBytes(byte @Nullable [] bytes) {
      return CompletableFuture.completedFuture(bytes);
    }

    @Override
    public CompletableFuture<Void> throwException(String message) {
      throw new IllegalStateException(message);
    }

    @Override
    public CompletableFuture<Void> withholdReply() {
      withheldCount.incrementAndGet();
      return new CompletableFuture<>();
    }
  }

  private final EventLoopGroup group = EventLoops.createGroup(2, "test");
  private final AtomicInteger withheldCount = new AtomicInteger();
  private RpcServer server;
  private TestApi api;

  @BeforeEach
  void startServer() throws IOException {
    server = RpcServer.start(group, HOST, 0, HANDSHAKE, null, TestApi.class, new TestService());
    api = createClient(HANDSHAKE).getProxy();
  }

  @AfterEach
  void stopServer() {
    server.close();
    EventLoops.shutDownGroup(group);
  }

  @Test
  void transfersRecordsBytesAndNull() {
    LinkRule rule = createRule(LinkRule.Kind.DELAY, "sender", "receiver");
    byte[] bytes = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(bytes);

    assertThat(api.repeatRule(rule, 2).join()).containsExactly(rule, rule);
    assertThat(api.echoBytes(bytes).join()).isEqualTo(bytes);
    assertThat(api.echoBytes(null).join()).isNull();
  }

  /** A trial's processes connect without a TLS context. */
  @Test
  void tokenIsUnreadableOnTheNetwork() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Endpoint address = new Endpoint(HOST, listener.getLocalPort());
      CompletableFuture<Void> unused =
          RpcClient.create(TestApi.class, address, null, HANDSHAKE, group)
              .getProxy()
              .withholdReply();
      try (Socket connection = listener.accept()) {
        DataInputStream input = new DataInputStream(connection.getInputStream());
        String request = new String(input.readNBytes(input.readInt()), ISO_8859_1);

        KnownIssue.expectFailure(
            "plaintext-trial-traffic",
            "not to contain",
            () -> assertThat(request).doesNotContain(HANDSHAKE.token()));
      }
    }
  }

  @Test
  void dropsCallThatPausedServerReadsAfterItsExpiry() throws Exception {
    EventLoopGroup serverGroup = EventLoops.createGroup(1, "paused-server");
    server.close();
    server =
        RpcServer.start(serverGroup, HOST, 0, HANDSHAKE, null, TestApi.class, new TestService());
    RpcClient<TestApi> client = createClient(HANDSHAKE);
    assertThat(client.getProxy(Duration.ofMinutes(1)).echoBytes(new byte[1]).join()).hasSize(1);
    CountDownLatch paused = new CountDownLatch(1);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    serverGroup.execute(
        () -> {
          paused.countDown();
          resumption.join();
        });
    paused.await();

    CompletableFuture<Void> expiring = client.getProxy(Duration.ofMillis(50)).withholdReply();
    CompletableFuture<byte[]> lasting =
        client.getProxy(Duration.ofMinutes(1)).echoBytes(new byte[2]);
    Thread.sleep(100);
    resumption.complete(null);

    assertThat(lasting.join()).hasSize(2);
    assertThat(withheldCount).hasValue(0);
    assertThatThrownBy(expiring::join).hasCauseInstanceOf(TimeoutException.class);
    server.close();
    EventLoops.shutDownGroup(serverGroup);
  }

  @Test
  void keepsOrderOfCallsBehindOneThatAwaitsTheServersClock() {
    RpcClient<TestApi> client = createClient(HANDSHAKE);

    client.getProxy(Duration.ofMinutes(1)).withholdReply();
    client.getProxy().echoBytes(null).join();

    assertThat(withheldCount).hasValue(1);
  }

  @Test
  void reportsRemoteFailureMessage() {
    assertThatThrownBy(api.throwException("no such attempt")::join)
        .cause()
        .isInstanceOf(RpcException.class)
        .hasMessage("no such attempt");
  }

  @Test
  void failsOnlyTheCallWhoseMessageIsOversized() {
    CompletableFuture<Void> pending = api.withholdReply();

    assertThatThrownBy(api.echoBytes(new byte[13 << 20])::join)
        .hasMessageContaining("exceeds the limit");
    assertThat(pending).isNotDone();
  }

  @Test
  void deliversRepliesThatExceedAFrame() {
    CompletableFuture<Void> pending = api.withholdReply();
    LinkRule rule = createRule(LinkRule.Kind.STALL, "x".repeat(1 << 20), "y");

    for (int ruleCount : new int[] {17, 33, 1}) {
      assertThat(Collections.frequency(api.repeatRule(rule, ruleCount).join(), rule))
          .isEqualTo(ruleCount);
    }
    assertThat(pending).isNotDone();
  }

  @Test
  void reconnectsWithoutResendingAfterDisconnect() throws IOException {
    CompletableFuture<Void> pending = api.withholdReply();
    await().until(() -> withheldCount.get() == 1);
    int port = server.getPort();

    server.close();
    server = RpcServer.start(group, HOST, port, HANDSHAKE, null, TestApi.class, new TestService());

    assertThatThrownBy(pending::join).hasCauseInstanceOf(IOException.class);
    assertThat(api.echoBytes(new byte[1]).join()).hasSize(1);
    assertThat(withheldCount).hasValue(1);
  }

  @Test
  void failsPendingAndLaterCallsWhenClientCloses() {
    RpcClient<TestApi> client = createClient(HANDSHAKE);
    CompletableFuture<Void> pending = client.getProxy().withholdReply();

    client.close();

    assertThatThrownBy(pending::join).hasCauseInstanceOf(IOException.class);
    assertThatThrownBy(client.getProxy().withholdReply()::join).hasMessageContaining("closed");
  }

  @ParameterizedTest
  @CsvSource({
    "other,secret,,scope mismatch",
    "attempt,other,,token mismatch",
    "attempt,secret,0.0.1,version mismatch"
  })
  void refusesWrongHandshakeBeforeAnyCall(
      String scope, String token, @Nullable String version, String expectedMessage) {
    Handshake handshake =
        new Handshake(scope, token, version == null ? HANDSHAKE.version() : version);

    assertThatThrownBy(createClient(handshake).getProxy().withholdReply()::join)
        .cause()
        .isInstanceOf(HandshakeException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
    assertThat(withheldCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{", "[1]", "{\"id\":1}"})
  void closesOnlyTheConnectionWithMalformedRequest(String request) throws IOException {
    CompletableFuture<Void> pending = api.withholdReply();
    try (Socket socket = connectTo(server.getPort())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      for (String frame : List.of("lossmeter\nattempt\nsecret\n" + HANDSHAKE.version(), request)) {
        output.writeInt(frame.length());
        output.writeBytes(frame);
      }

      assertReceives(socket, "\0\0\0\0");
      assertClosed(socket);
    }
    assertThat(api.echoBytes(new byte[1]).join()).hasSize(1);
    assertThat(pending).isNotDone();
  }

  private RpcClient<TestApi> createClient(Handshake handshake) {
    return RpcClient.create(
        TestApi.class, new Endpoint(HOST, server.getPort()), null, handshake, group);
  }
}
