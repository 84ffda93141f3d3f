package org.lossmeter.agent.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.common.Endpoint;

class ProxyBackendTest {
  private final EventLoop loop = new DefaultEventLoop();
  private final List<ProxyBackend> backends = new ArrayList<>();

  @AfterEach
  void releaseResources() throws IOException {
    for (ProxyBackend backend : backends) {
      backend.releaseAddresses();
    }
    loop.shutdownGracefully();
  }

  @Test
  void nextAttemptReservesAPortWhoseConnectionsAreInTimeWait() throws IOException {
    ProxyBackend previous = createBackend(17_000, 17_499);
    Endpoint address = previous.reserveAddress("node");
    leaveConnectionInTimeWait(address);
    previous.releaseAddresses();

    assertThat(createBackend(address.port(), address.port()).reserveAddress("node"))
        .isEqualTo(address);
  }

  @Test
  void portOfAStoppedServerStaysReservedForItsAttempt() throws IOException {
    ProxyBackend owner = createBackend(17_500, 17_999);
    Endpoint address = owner.reserveAddress("node");
    leaveConnectionInTimeWait(address);
    ProxyBackend other = createBackend(address.port(), address.port());
    assertThatThrownBy(() -> other.reserveAddress("node")).hasMessageContaining("no port is free");

    owner.releaseAddresses();
    createBackend(17_500, 17_999).restoreAddress(address);
    assertThatThrownBy(() -> other.reserveAddress("node")).hasMessageContaining("no port is free");
  }

  /** The ranges are below the ephemeral ports, so that no other test takes a released port. */
  private ProxyBackend createBackend(int firstPort, int lastPort) {
    String host = AgentOptions.LOOPBACK_HOST;
    ProxyBackend backend =
        new ProxyBackend(
            new AgentOptions(
                Path.of("unused"),
                new Endpoint(host, 0),
                host,
                firstPort,
                lastPort,
                null,
                null,
                null,
                null,
                false,
                0),
            loop);
    backends.add(backend);
    return backend;
  }

  private static void leaveConnectionInTimeWait(Endpoint address) throws IOException {
    try (ServerSocket listener = new ServerSocket()) {
      listener.setReuseAddress(true);
      listener.bind(new InetSocketAddress(address.host(), address.port()));
      try (Socket client = new Socket(address.host(), address.port())) {
        listener.accept().close();
        assertThat(client.getInputStream().read()).isNegative();
      }
    }
  }
}
