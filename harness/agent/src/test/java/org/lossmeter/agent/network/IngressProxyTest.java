package org.lossmeter.agent.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ProxyPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

/** The primary has a machine of its own, and only that machine can read its power flag. */
@Timeout(60)
class IngressProxyTest {
  private static final String HOST = AgentOptions.LOOPBACK_HOST;
  private static final String PRIMARY = "database-1";
  private static final String REPLICA = "database-2";

  private final EventLoopGroup loops = EventLoops.createGroup(1, "test");
  private final ProxyBackend primaryMachine = createBackend();
  private final ProxyBackend otherMachine = createBackend();
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AttemptPlan plan;
  private volatile boolean powered = true;

  IngressProxyTest() throws IOException {
    AttemptPlan local = LoopbackPlans.createPlan(SettingsLoader.load(null, List.of(), 2));
    List<ProcessPlan> processes = new ArrayList<>(local.processes());
    processes.set(
        processes.indexOf(local.getProcess(PRIMARY)),
        new ProcessPlan(
            PRIMARY,
            Role.DATABASE,
            1,
            new Endpoint(HOST, 2),
            new Endpoint(HOST, listener.getLocalPort())));
    plan =
        local
            .withProcesses(processes)
            .withProxies(
                List.of(
                    new ProxyPlan(REPLICA, PRIMARY, otherMachine.reserveAddress(REPLICA)),
                    new ProxyPlan(
                        ProxyPlan.formatIngressName(REPLICA),
                        PRIMARY,
                        primaryMachine.reserveAddress(PRIMARY)),
                    new ProxyPlan(
                        ProxyPlan.REMOTE_CLIENTS,
                        PRIMARY,
                        primaryMachine.reserveAddress(PRIMARY))));
    primaryMachine.setPowerCheck(process -> powered || !process.equals(PRIMARY), Path.of("unused"));
    primaryMachine.startLinks(plan);
    otherMachine.startLinks(plan);
  }

  @AfterEach
  void releaseResources() throws IOException {
    for (ProxyBackend backend : List.of(primaryMachine, otherMachine)) {
      backend.stopLinks();
      backend.releaseAddresses();
    }
    listener.close();
    EventLoops.shutDownGroup(loops);
  }

  @Test
  void remoteWorkerGetsEveryReplyButNoRequestArrivesAfterTheFlag() throws IOException {
    try (Dialer dialer = new Dialer(plan, "worker-1", new LinkTable());
        Socket client = openSocket(dialer.openLocalEndpoint(PRIMARY));
        Socket server = listener.accept()) {
      assertDelivered(client, server);

      powered = false;

      assertDelivered(server, client);
      assertHeldUntilThePowerReturns(client, server);
    }
  }

  @Test
  void remoteReplicaGetsNothingAfterTheFlag() throws IOException {
    try (Socket replica = openSocket(plan.resolveRoute(REPLICA, PRIMARY));
        Socket server = listener.accept()) {
      assertDelivered(server, replica);

      powered = false;

      assertHeldUntilThePowerReturns(server, replica);
    }
  }

  /** The removal of the rule ends the delay, as its expiry would. */
  @Test
  void remoteReplicaGetsNoDelayedByteAfterTheFlag() throws IOException {
    try (Socket replica = openSocket(plan.resolveRoute(REPLICA, PRIMARY));
        Socket server = listener.accept()) {
      assertDelivered(server, replica);
      addDelay(PRIMARY, REPLICA);
      server.getOutputStream().write(2);
      await().until(() -> countDelayedBytes(primaryMachine) + countDelayedBytes(otherMachine) > 0);

      powered = false;
      removeDelay();

      assertHeldUntilThePowerReturns(server, replica);
    }
  }

  @Test
  void onlyTheSendersMachineDelaysAByte() throws IOException {
    try (Socket replica = openSocket(plan.resolveRoute(REPLICA, PRIMARY));
        Socket server = listener.accept()) {
      addDelay(REPLICA, PRIMARY);
      addDelay(PRIMARY, REPLICA);
      server.getOutputStream().write(2);
      replica.getOutputStream().write(3);
      await().until(() -> countDelayedBytes(primaryMachine) * countDelayedBytes(otherMachine) > 0);

      primaryMachine.getLinkControl().removeRules("delay").join();
      assertThat(replica.getInputStream().read()).isEqualTo(2);

      addDelay(REPLICA, PRIMARY);
      otherMachine.getLinkControl().removeRules("delay").join();
      assertThat(server.getInputStream().read()).isEqualTo(3);
    }
  }

  /** A step's rules reach the machines of both ends. */
  private void addDelay(String sender, String receiver) {
    LinkRule rule =
        new LinkRule(
            "delay", Set.of(sender), Set.of(receiver), LinkRule.Kind.DELAY, Duration.ofHours(1));
    primaryMachine.getLinkControl().addRule(rule).join();
    otherMachine.getLinkControl().addRule(rule).join();
  }

  private void removeDelay() {
    primaryMachine.getLinkControl().removeRules("delay").join();
    otherMachine.getLinkControl().removeRules("delay").join();
  }

  private static long countDelayedBytes(ProxyBackend machine) {
    return machine.getLinkControl().listCounts("delay").join().stream()
        .mapToLong(LinkCount::count)
        .sum();
  }

  private void assertHeldUntilThePowerReturns(Socket sender, Socket receiver) throws IOException {
    sender.getOutputStream().write(2);
    receiver.setSoTimeout(300);
    assertThatThrownBy(receiver.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

    powered = true;
    primaryMachine.resumeTraffic(List.of(PRIMARY));
    receiver.setSoTimeout(20_000);
    assertThat(receiver.getInputStream().read()).isEqualTo(2);
  }

  private static void assertDelivered(Socket sender, Socket receiver) throws IOException {
    sender.getOutputStream().write(1);
    receiver.setSoTimeout(20_000);
    assertThat(receiver.getInputStream().read()).isEqualTo(1);
  }

  private static Socket openSocket(Endpoint address) throws IOException {
    return new Socket(address.host(), address.port());
  }

  private ProxyBackend createBackend() {
    return new ProxyBackend(
        new AgentOptions(
            Path.of("unused"), new Endpoint(HOST, 0), HOST, 0, 0, null, null, null, null, false, 0),
        loops.next());
  }
}
