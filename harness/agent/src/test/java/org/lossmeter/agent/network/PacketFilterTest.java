package org.lossmeter.agent.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;
import org.lossmeter.settings.SettingsLoader;

class PacketFilterTest {
  private static final Endpoint SENDER = new Endpoint(RoutedNetwork.HOST_PREFIX + 1, 5000);
  private static final Endpoint RECEIVER = new Endpoint(RoutedNetwork.HOST_PREFIX + 2, 5000);

  /** Sends a byte of its input on one connection, and prints what that connection then delivers. */
  static final class ReceiverMain {
    private ReceiverMain() {}

    public static void main(String[] arguments) throws IOException {
      try (ServerSocket listener = new ServerSocket(Integer.parseInt(arguments[0]))) {
        System.out.println(HelperProcess.READY_LINE);
        Socket socket = listener.accept();
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(System.in.read());
        System.out.println("sent");
        System.out.println(socket.getInputStream().read() >= 0 ? "delivered" : "closed");
      } catch (SocketException e) {
        System.out.println("reset");
      }
      System.out.println("end");
    }
  }

  @BeforeAll
  static void requireNamespaces() {
    try {
      NamespaceBackend.checkMachine(
          SettingsLoader.load(null, List.of("conditions.network=namespace"), 2));
    } catch (UsageException e) {
      Assumptions.abort(e.getMessage());
    }
  }

  /** No port is open, so a refusal shows that a packet of the unpowered node has arrived. */
  @Test
  void noPacketLeavesAnUnpoweredNodeForAPeerOrTheGateway() throws IOException {
    RoutedNetwork network = new RoutedNetwork(Path.of("/"));
    try {
      network.connectNodes(List.of(SENDER, RECEIVER));
      PacketFilter filter = PacketFilter.installFilter(network, Map.of("sender", SENDER.host()));
      List<Namespace> dialers = List.of(network.getNode(RECEIVER.host()), network.getRouter());
      String script =
          "LC_ALL=C timeout $0 bash -c ': </dev/tcp/%s/%s' || true"
              .formatted(SENDER.host(), SENDER.port());

      filter.setSendersDropped(List.of("worker", "sender"), true);
      for (Namespace dialer : dialers) {
        assertThat(dialer.runCommand("sh", "-c", script, "0.5")).isEmpty();
      }
      filter.setSendersDropped(List.of("sender"), false);
      for (Namespace dialer : dialers) {
        assertThat(dialer.runCommand("sh", "-c", script, "60")).contains("refused");
      }
    } finally {
      network.releaseNamespaces();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void healDeliversTheBufferOfADeadSenderOrResetsItsDiscardedConnection(boolean discarded)
      throws IOException {
    RoutedNetwork network = new RoutedNetwork(Path.of("/"));
    try {
      network.connectNodes(List.of(SENDER, RECEIVER));
      PacketFilter filter =
          PacketFilter.installFilter(
              network, Map.of("sender", SENDER.host(), "receiver", RECEIVER.host()));
      List<String> command =
          new ArrayList<>(
              JavaCommands.buildCommand(
                  new LaunchCommand.JavaMain(ReceiverMain.class.getName(), 32, 8), JitMode.QUICK));
      command.add(Integer.toString(RECEIVER.port()));
      HelperProcess receiver = startProcess(network, RECEIVER, command);
      HelperProcess sender =
          startProcess(
              network,
              SENDER,
              List.of(
                  "bash",
                  "-ec",
                  "exec 3<>/dev/tcp/%s/%s; echo ready; read <&3; echo >&3; echo end; read"
                      .formatted(RECEIVER.host(), RECEIVER.port())));

      filter
          .addRule(
              new LinkRule(
                  "idle", Set.of("sender"), Set.of("receiver"), LinkRule.Kind.STALL, Duration.ZERO))
          .join();
      filter.removeRules("idle").join();
      assertThat(filter.listCounts("idle").join())
          .containsExactly(new LinkCount("sender", "receiver", 0));

      filter
          .addRule(
              new LinkRule(
                  "cut", Set.of("sender"), Set.of("receiver"), LinkRule.Kind.STALL, Duration.ZERO))
          .join();
      receiver.exchangeLines("\n", "sent");
      sender.exchangeLines("", "end");
      sender.stopProcess();
      if (discarded) {
        filter.discardFrom("sender").join();
      }
      filter.removeRules("cut").join();

      assertThat(filter.listCounts("cut").join()).anyMatch(link -> link.count() > 0);
      assertThat(receiver.exchangeLines("", "end"))
          .containsExactly(discarded ? "reset" : "delivered");
    } finally {
      network.releaseNamespaces();
    }
  }

  private static HelperProcess startProcess(
      RoutedNetwork network, Endpoint node, List<String> command) throws IOException {
    return network.startHelper(
        new ProcessBuilder(network.getNode(node.host()).wrapCommand(command)), node.host());
  }
}
