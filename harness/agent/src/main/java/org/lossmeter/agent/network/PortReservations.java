package org.lossmeter.agent.network;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.ReservedPorts;

/** The ports that one attempt holds in the agent's range. */
final class PortReservations {
  private final AgentOptions options;
  private final Set<Endpoint> addresses = ConcurrentHashMap.newKeySet();
  private final List<Closeable> sockets = new CopyOnWriteArrayList<>();

  PortReservations(AgentOptions options) {
    this.options = options;
  }

  /** Takes a port with connections in TIME_WAIT only if the range has no other free port. */
  Endpoint reserveAddress() throws IOException {
    int rangeSize = options.lastPort() - options.firstPort() + 1;
    int startIndex = ThreadLocalRandom.current().nextInt(rangeSize);
    int passCount = hasExplicitRange() ? 2 : 1;
    for (int index = 0; index < passCount * rangeSize; index++) {
      int port = options.firstPort() + (startIndex + index) % rangeSize;
      Socket socket;
      try {
        socket = bindPort(port, /* allowTimeWait= */ index >= rangeSize);
      } catch (BindException e) {
        continue;
      }
      Endpoint address = new Endpoint(options.advertisedHost(), socket.getLocalPort());
      addresses.add(address);
      return address;
    }
    throw new IOException(
        "no port is free in the range " + options.firstPort() + "-" + options.lastPort());
  }

  void restoreAddress(Endpoint address) throws IOException {
    bindPort(address.port(), /* allowTimeWait= */ true);
    addresses.add(address);
  }

  boolean containsAddress(Endpoint address) {
    return addresses.contains(address);
  }

  void releaseAddresses() throws IOException {
    for (Closeable socket : sockets) {
      socket.close();
    }
  }

  private boolean hasExplicitRange() {
    return options.firstPort() != 0;
  }

  /**
   * A bind that ignores TIME_WAIT also ignores the reservations of other attempts and agents. The
   * UDP port of the same number, which has no TIME_WAIT, excludes those.
   */
  private Socket bindPort(int port, boolean allowTimeWait) throws IOException {
    InetSocketAddress address = new InetSocketAddress(options.listenAddress().host(), port);
    Closeable lock = hasExplicitRange() ? new DatagramSocket(address) : () -> {};
    try {
      Socket socket =
          allowTimeWait ? ReservedPorts.restorePort(address) : ReservedPorts.reservePort(address);
      sockets.addAll(List.of(socket, lock));
      return socket;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }
}
