package org.lossmeter.oracle.tap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import jdk.net.ExtendedSocketOptions;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import redis.clients.jedis.HostAndPort;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TapServerTest {
  private static final String REPLIES = "+PONG\r\n:1\r\n-READONLY\r\n";

  private Path tapFile;
  private TapServer tap;
  private Socket client;
  private Socket database;

  @BeforeEach
  void sendThreeWrites(@TempDir Path directory) throws IOException {
    tapFile = directory.resolve("tap.jsonl");
    tap = new TapServer(0, 1, tapFile);
    openTunnel();
    StringBuilder requests = new StringBuilder("*1\r\n$4\r\nPING\r\n");
    for (int sequence = 1; sequence <= 3; sequence++) {
      requests.append(formatWrite(sequence));
    }
    writeText(client, requests.toString());
    expectText(database, requests.toString());
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    database.close();
    tap.close();
  }

  @Test
  void pairsRepliesWithWritesAndIgnoresATruncatedAck() throws IOException {
    writeText(database, REPLIES + ":2");
    database.close();
    assertThat(client.getInputStream()).hasContent(REPLIES + ":2");

    ConnectionRecord connection = closeClientAndReadRecord();

    assertThat(connection.node()).isEqualTo("database-1");
    assertThat(listReplies(connection)).containsExactly(Reply.ACK, Reply.ERROR, Reply.NONE);
  }

  @ParameterizedTest
  @CsvSource({":1, ACK", ":0, ERROR", "-UNBLOCKED, ERROR"})
  void acknowledgesWritesOnlyIfTheirWaitSucceeds(String waitReply, Reply expected)
      throws IOException {
    String request = "*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n";
    writeText(client, request);
    expectText(database, request);
    String replies = "+PONG\r\n:1\r\n:2\r\n:3\r\n" + waitReply + "\r\n";
    writeText(database, replies);
    expectText(client, replies);

    assertThat(listReplies(closeClientAndReadRecord()))
        .containsExactly(expected, expected, expected);
  }

  @Test
  void countsRepliesThatTheClientDiscardsUnread() throws IOException {
    writeText(database, REPLIES);
    await().until(() -> client.getInputStream().available() == REPLIES.length());

    assertThat(listReplies(closeClientAndReadRecord()))
        .containsExactly(Reply.ACK, Reply.ERROR, Reply.NONE);
  }

  /** The reset precedes the delayed ACK, so the client's TCP confirms no reply. */
  @Test
  void countsDiscardedRepliesThatTheClientsTcpNeverConfirmed() throws IOException {
    client.setOption(ExtendedSocketOptions.TCP_QUICKACK, false);
    writeText(database, REPLIES);
    while (client.getInputStream().available() < REPLIES.length()) {
      Thread.onSpinWait();
    }

    assertThat(listReplies(closeClientAndReadRecord()))
        .containsExactly(Reply.ACK, Reply.ERROR, Reply.NONE);
  }

  @RepeatedTest(20)
  void ignoresRepliesThatFollowTheClientsClose() throws IOException {
    writeText(database, REPLIES);
    expectText(client, REPLIES);
    database.setTcpNoDelay(true);
    client.close();
    writeText(database, ":2\r\n");

    assertThat(listReplies(closeClientAndReadRecord()))
        .containsExactly(Reply.ACK, Reply.ERROR, Reply.NONE);
  }

  /** The client's FIN waits behind its unsent requests, so the tap's next reply gets a reset. */
  @Test
  void ignoresOnlyTheRepliesThatALaggingTapSendsAfterTheClientsShutdown() throws IOException {
    String earlierReplies = "+PONG\r\n:1\r\n";
    writeText(database, earlierReplies);
    await().until(() -> client.getInputStream().available() == earlierReplies.length());

    ConnectionRecord connection =
        endClientWhileTheTapLags(
            ":2\r\n:3\r\n", channel -> channel.shutdownInput().shutdownOutput());

    assertThat(listReplies(connection)).containsExactly(Reply.ACK, Reply.NONE, Reply.NONE);
  }

  /** This client also leaves requests unsent, and resets the connection. */
  @Test
  void countsRepliesThatTheClientOfALaggingTapDiscardsUnread() throws IOException {
    writeText(database, REPLIES);
    await().until(() -> client.getInputStream().available() == REPLIES.length());

    ConnectionRecord connection = endClientWhileTheTapLags(":2\r\n", SocketChannel::close);

    assertThat(listReplies(connection)).containsExactly(Reply.ACK, Reply.ERROR, Reply.NONE);
  }

  @Test
  void readsEveryEarlierRequestBeforeAwaitPendingReadsReturns() throws IOException {
    client.setTcpNoDelay(true);
    for (long sequence = 4; sequence < 1000; sequence++) {
      writeText(client, formatWrite(sequence));
      tap.awaitPendingReads();
      assertThat(tap.copyLastSequences()).containsEntry(7, sequence);
    }
  }

  /** Blocks the tap while {@code replies} arrive and the client fills its send buffer. */
  private ConnectionRecord endClientWhileTheTapLags(
      String replies, ThrowingConsumer<SocketChannel> endClient) throws IOException {
    Socket laggingClient = client;
    Socket laggingDatabase = database;
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    tap.setEarlyCloseListener(
        () -> {
          blocked.complete(null);
          released.join();
        });
    try (laggingClient;
        laggingDatabase) {
      openTunnel();
      writeText(client, formatWrite(1));
      client.close();
      blocked.join();
      writeText(laggingDatabase, replies);
      SocketChannel channel = laggingClient.getChannel();
      channel.configureBlocking(false);
      ByteBuffer request = ByteBuffer.allocate(64 << 20);
      request
          .put(("*2\r\n$4\r\nECHO\r\n$" + request.capacity() + "\r\n").getBytes(ISO_8859_1))
          .clear();
      while (channel.write(request.slice(request.position(), 64 << 10)) > 0) {
        request.position(request.position() + (64 << 10));
      }
      endClient.accept(channel);
      released.complete(null);
      await()
          .until(
              () ->
                  Files.readAllLines(tapFile).size() == 2
                      && Files.readString(tapFile).endsWith("\n"));
    } finally {
      released.complete(null);
    }
    return OracleJson.MAPPER.readValue(Files.readAllLines(tapFile).get(1), ConnectionRecord.class);
  }

  /** Replaces {@code client} and {@code database} with the ends of a new tunnel. */
  private void openTunnel() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 1, loopback)) {
      client =
          SocketChannel.open(
                  new InetSocketAddress(loopback, HostAndPort.from(tap.getAddress()).getPort()))
              .socket();
      writeText(
          client,
          "CONNECT 127.0.0.1:"
              + listener.getLocalPort()
              + " HTTP/1.1\r\nX-Lossmeter-Node: database-1\r\n\r\n");
      database = listener.accept();
    }
    expectText(client, "HTTP/1.1 200 OK\r\n\r\n");
  }

  private static List<Reply> listReplies(ConnectionRecord connection) {
    return connection.ranges().stream()
        .flatMap(
            range ->
                LongStream.rangeClosed(range.firstSequence(), range.lastSequence())
                    .mapToObj(sequence -> range.reply()))
        .toList();
  }

  private static String formatWrite(long sequence) {
    byte[] value = ByteBuffer.allocate(16).putInt(7).putLong(sequence).array();
    return "*3\r\n$5\r\nRPUSH\r\n$1\r\nk\r\n$16\r\n" + new String(value, ISO_8859_1) + "\r\n";
  }

  private ConnectionRecord closeClientAndReadRecord() throws IOException {
    client.close();
    await().until(() -> Files.readString(tapFile).endsWith("\n"));
    return OracleJson.MAPPER.readValue(tapFile.toFile(), ConnectionRecord.class);
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  private static void expectText(Socket socket, String expected) throws IOException {
    assertThat(socket.getInputStream().readNBytes(expected.length()))
        .asString(ISO_8859_1)
        .isEqualTo(expected);
  }
}
