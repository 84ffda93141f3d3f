package org.lossmeter.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

/** Blocking loopback sockets that stand in for the processes at both ends of a link. */
public final class TestSockets {
  public static final String HOST = "127.0.0.1";

  private static final int TIMEOUT_MILLIS = 20_000;
  private static final int SILENCE_MILLIS = 150;

  private TestSockets() {}

  public static ServerSocket openListener() throws IOException {
    ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    listener.setSoTimeout(TIMEOUT_MILLIS);
    return listener;
  }

  public static Socket acceptConnection(ServerSocket listener) throws IOException {
    return configureSocket(listener.accept());
  }

  public static Socket connectTo(int port) throws IOException {
    return configureSocket(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  public static void sendText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  public static void assertReceives(Socket socket, String expected) throws IOException {
    assertThat(new String(socket.getInputStream().readNBytes(expected.length()), UTF_8))
        .isEqualTo(expected);
  }

  /** Asserts that neither a byte nor a close arrives. */
  public static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(TIMEOUT_MILLIS);
  }

  /** Asserts that a FIN or RST arrives before any byte. */
  public static void assertClosed(Socket socket) {
    try {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("reset");
    }
  }

  /** Returns a plan in which {@code listener} is the address of database-1. */
  public static AttemptPlan createPlan(ServerSocket listener, String... overrides) {
    Endpoint address = new Endpoint(HOST, listener.getLocalPort());
    List<ProcessPlan> processes =
        Stream.of(Role.DATABASE, Role.WORKER, Role.CONTROLLER)
            .map(role -> new ProcessPlan(role.formatName(1), role, 1, address, address))
            .toList();
    return new AttemptPlan(
        "0123456789abcdef",
        "token",
        Map.of(),
        SettingsLoader.load(null, List.of(overrides), 2),
        processes,
        List.of(),
        0);
  }

  public static LinkRule createRule(LinkRule.Kind kind, String sender, String receiver) {
    return new LinkRule("fault", Set.of(sender), Set.of(receiver), kind, Duration.ofHours(1));
  }

  public static long sumCounts(LinkControl links, String ruleId) {
    return links.listCounts(ruleId).join().stream().mapToLong(LinkCount::count).sum();
  }

  private static Socket configureSocket(Socket socket) throws IOException {
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    return socket;
  }
}
