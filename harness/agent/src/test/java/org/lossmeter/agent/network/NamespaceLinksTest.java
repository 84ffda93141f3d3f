package org.lossmeter.agent.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.storage.PowerSupply;

/** Link rules on a connection that the relay carries, between two real network namespaces. */
class NamespaceLinksTest {
  private static final Endpoint CLIENT = new Endpoint(RoutedNetwork.HOST_PREFIX + 1, 5000);
  private static final Endpoint SERVER = new Endpoint(RoutedNetwork.HOST_PREFIX + 2, 5000);
  private static final Map<String, String> HOSTS_BY_NODE =
      Map.of("client", CLIENT.host(), "server", SERVER.host());
  private static final Map<String, String> HOSTS_BY_PROCESS =
      Map.of("client", CLIENT.host(), "daemon", CLIENT.host(), "server", SERVER.host());
  private static final Duration LATENCY = Duration.ofMillis(20);
  private static final int SILENCE_MILLIS = 500;
  private static final int TIMEOUT_MILLIS = 60_000;

  @TempDir Path directory;

  private final EventLoopGroup group = EventLoops.createGroup(1, "test");
  private final Gateway gateway = new Gateway();
  private final List<RoutedNetwork> networks = new ArrayList<>();
  private NamespaceLinks links;
  private HelperProcess client;
  private HelperProcess server;

  /** Runs one socket call for each line of its input, and prints the result and then "end". */
  static final class PeerMain {
    private final ServerSocket listener = new ServerSocket(SERVER.port());
    private Socket socket = new Socket();

    private PeerMain() throws IOException {}

    public static void main(String[] arguments) throws IOException {
      PeerMain peer = new PeerMain();
      System.out.println(HelperProcess.READY_LINE);
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .forEach(line -> System.out.println(peer.runCall(line.split(" ", -1)) + "\nend"));
    }

    private String runCall(String[] words) {
      int number = Integer.parseInt(words[1]);
      try {
        switch (words[0]) {
          case "connect" -> {
            socket = new Socket();
            socket.connect(
                new InetSocketAddress(SERVER.host(), number), Integer.parseInt(words[2]));
            return socket.getLocalSocketAddress().toString();
          }
          case "accept" -> {
            socket = listener.accept();
            return socket.getRemoteSocketAddress().toString();
          }
          case "send" -> {
            socket.getOutputStream().write(new byte[number]);
            return "sent";
          }
          default -> {
            socket.setSoTimeout(Integer.parseInt(words[2]));
            return "received " + socket.getInputStream().readNBytes(number).length;
          }
        }
      } catch (IOException e) {
        return String.valueOf(e.getMessage());
      }
    }
  }

  @BeforeEach
  void connectPeers() throws IOException {
    try {
      NamespaceBackend.checkMachine(
          SettingsLoader.load(
              null, List.of("conditions.network=namespace", "fault.type=replica-lag"), 2));
    } catch (UsageException e) {
      Assumptions.abort(e.getMessage());
    }
    RoutedNetwork network = new RoutedNetwork(directory);
    networks.add(network);
    network.connectNodes(List.of(CLIENT, SERVER));
    PacketFilter filter = PacketFilter.installFilter(network, HOSTS_BY_PROCESS);
    Interception.divertConnections(network);
    LinkControl relay =
        gateway.startRelays(
            network,
            new Gateway.Configuration(
                List.of(),
                Map.of(CLIENT.host(), Map.of(SERVER.host(), LATENCY)),
                directory.toString(),
                Map.of(CLIENT.host(), 1)),
            group.next());
    links = new NamespaceLinks(filter, relay, HOSTS_BY_PROCESS, HOSTS_BY_NODE);
    client = startPeer(network, CLIENT);
    server = startPeer(network, SERVER);

    String clientAddress = connectClient(SERVER.port(), TIMEOUT_MILLIS);
    assertThat(runCall(server, "accept 0")).contains(CLIENT.host()).isEqualTo(clientAddress);
    assertThat(measureTransfer(1)).isGreaterThanOrEqualTo(LATENCY);
  }

  @AfterEach
  void releaseNetwork() {
    networks.forEach(RoutedNetwork::releaseNamespaces);
    EventLoops.shutDownGroup(group);
  }

  @Test
  void delayAndLimitSlowTheConnectionAndCountItsBytes() throws IOException {
    Duration delay = Duration.ofMillis(400);
    addRule("delay", LinkRule.Kind.DELAY, delay, 0, 0);
    assertThat(measureTransfer(100)).isGreaterThanOrEqualTo(delay.plus(LATENCY));
    links.removeRules("delay").join();

    addRule("limit", LinkRule.Kind.LIMIT, Duration.ZERO, 10_000, 0);
    assertThat(measureTransfer(5_000)).isGreaterThan(Duration.ofMillis(450));
    links.removeRules("limit").join();

    assertThat(links.listCounts("delay").join())
        .containsExactly(new LinkCount("client", "server", 100));
    assertThat(links.listCounts("limit").join())
        .containsExactly(new LinkCount("client", "server", 5_000));
    assertThat(connectClient(SERVER.port() + 1, TIMEOUT_MILLIS)).contains("refused");
  }

  @Test
  void lossDropsPacketsUntilItsRemoval() throws IOException {
    addRule("loss", LinkRule.Kind.LOSS, Duration.ZERO, 0, 1);
    runCall(client, "send 1");
    assertThat(receiveBytes(server, 1, SILENCE_MILLIS)).contains("timed out");
    links.removeRules("loss").join();
    assertThat(receiveBytes(server, 1, TIMEOUT_MILLIS)).isEqualTo("received 1");

    addRule("partial", LinkRule.Kind.LOSS, Duration.ZERO, 0, 0.05);
    measureTransfer(10_000);

    assertThat(links.listCounts("partial").join()).anyMatch(link -> link.count() > 0);
  }

  /** A monitor that connects for each check leaves no other evidence of the stall. */
  @Test
  void stallOfTheRepliesCountsTheRelaysHandshake() throws IOException {
    links
        .addRule(
            new LinkRule(
                "stall", Set.of("server"), Set.of("client"), LinkRule.Kind.STALL, Duration.ZERO))
        .join();

    assertThat(connectClient(SERVER.port(), SILENCE_MILLIS)).contains("timed out");

    assertThat(links.listCounts("stall").join()).anyMatch(link -> link.count() > 0);
  }

  @Test
  void resetReachesBothEndsAndRefusesNewConnections() throws IOException {
    addRule("reset", LinkRule.Kind.RESET, Duration.ZERO, 0, 0);

    assertThat(receiveBytes(server, 1, TIMEOUT_MILLIS)).contains("reset");
    assertThat(receiveBytes(client, 1, TIMEOUT_MILLIS)).contains("reset");
    assertThat(connectClient(SERVER.port(), TIMEOUT_MILLIS)).contains("refused");
    assertThat(links.listCounts("reset").join()).anyMatch(link -> link.count() > 0);
  }

  @Test
  void onlyTheDeathOfTheNodesOwnProcessDiscardsDelayedBytes() throws IOException {
    addRule("first", LinkRule.Kind.DELAY, Duration.ofHours(1), 0, 0);
    sendHeldByte("first");
    links.discardFrom("daemon").join();
    links.removeRules("first").join();
    assertThat(receiveBytes(server, 1, TIMEOUT_MILLIS)).isEqualTo("received 1");

    addRule("second", LinkRule.Kind.DELAY, Duration.ofHours(1), 0, 0);
    sendHeldByte("second");
    client.stopProcess();
    links.discardFrom("client").join();
    links.removeRules("second").join();

    assertThat(receiveBytes(server, 1, TIMEOUT_MILLIS)).isEqualTo("received 0");
  }

  /** The end of the delay moves the byte into the relay's socket, which would retransmit it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void byteInTheRelayNeverLeavesANodeThatDiedWhileCutOff(boolean powerCut) throws IOException {
    addRule("delay", LinkRule.Kind.DELAY, Duration.ofHours(1), 0, 0);
    sendHeldByte("delay");
    if (powerCut) {
      links.getFilter().setSendersDropped(List.of("client"), true);
    } else {
      addRule("stall", LinkRule.Kind.STALL, Duration.ZERO, 0, 0);
    }
    links.removeRules("delay").join();
    links.discardFrom("client").join();
    client.stopProcess();
    assertThat(receiveBytes(server, 1, SILENCE_MILLIS)).contains("timed out");

    if (powerCut) {
      links.getFilter().setSendersDropped(List.of("client"), false);
    } else {
      links.removeRules("stall").join();
    }
    runCall(server, "send 1");

    assertThat(receiveBytes(server, 1, TIMEOUT_MILLIS)).contains("reset");
  }

  /** The packet filter can be late, so the flag alone must stop the bytes in the relay. */
  @Test
  void relayHoldsTheBytesOfANodeWhileItHasNoPower() throws IOException {
    PowerSupply supply = new PowerSupply(directory);
    addRule("delay", LinkRule.Kind.DELAY, Duration.ofHours(1), 0, 0);
    sendHeldByte("delay");

    supply.setPower(List.of(1), false);
    links.removeRules("delay").join();
    assertThat(receiveBytes(server, 1, SILENCE_MILLIS)).contains("timed out");

    links.getFilter().setSendersDropped(List.of("client"), true);
    supply.setPower(List.of(1), true);
    links.resumeTraffic(List.of("client"));
    assertThat(receiveBytes(server, 1, TIMEOUT_MILLIS)).isEqualTo("received 1");
  }

  @Test
  void oneStepDelaysTheProcessesOfOneHostOnce() throws IOException {
    links
        .addRules(
            List.of("client", "daemon").stream()
                .map(
                    sender ->
                        new LinkRule(
                            sender,
                            Set.of(sender),
                            Set.of("server"),
                            LinkRule.Kind.DELAY,
                            Duration.ofHours(1)))
                .toList())
        .join();
    sendHeldByte("daemon");

    links.removeRules("client").join();

    assertThat(receiveBytes(server, 1, TIMEOUT_MILLIS)).isEqualTo("received 1");
  }

  private void addRule(
      String id, LinkRule.Kind kind, Duration delay, int bytesPerSecond, double lossShare) {
    links
        .addRule(
            new LinkRule(
                id, Set.of("client"), Set.of("server"), kind, delay, bytesPerSecond, lossShare))
        .join();
  }

  private void sendHeldByte(String ruleId) throws IOException {
    runCall(client, "send 1");
    await()
        .atMost(Duration.ofMillis(TIMEOUT_MILLIS))
        .until(() -> links.listCounts(ruleId).join().stream().anyMatch(link -> link.count() > 0));
  }

  private Duration measureTransfer(int byteCount) throws IOException {
    long startNanos = System.nanoTime();
    runCall(client, "send " + byteCount);
    assertThat(receiveBytes(server, byteCount, TIMEOUT_MILLIS)).isEqualTo("received " + byteCount);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private String connectClient(int port, int timeoutMillis) throws IOException {
    return runCall(client, "connect " + port + " " + timeoutMillis);
  }

  private static String receiveBytes(HelperProcess peer, int byteCount, int timeoutMillis)
      throws IOException {
    return runCall(peer, "receive " + byteCount + " " + timeoutMillis);
  }

  private static String runCall(HelperProcess peer, String call) throws IOException {
    return String.join("\n", peer.exchangeLines(call + "\n", "end"));
  }

  private static HelperProcess startPeer(RoutedNetwork network, Endpoint node) throws IOException {
    List<String> command =
        JavaCommands.buildCommand(
            new LaunchCommand.JavaMain(PeerMain.class.getName(), 32, 8), JitMode.QUICK);
    return network.startHelper(
        new ProcessBuilder(network.getNode(node.host()).wrapCommand(command)), node.host());
  }
}
