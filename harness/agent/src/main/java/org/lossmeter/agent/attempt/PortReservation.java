package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.ReservedPorts;

/**
 * Holds ports for an attempt, so that every address is known before any process starts and stays
 * the same over restarts.
 */
final class PortReservation {
  private final List<Socket> sockets = new ArrayList<>();

  Endpoint reservePort(AgentOptions options) throws IOException {
    int rangeSize = options.lastPort() - options.firstPort() + 1;
    int startIndex = ThreadLocalRandom.current().nextInt(rangeSize);
    for (int index = 0; index < rangeSize; index++) {
      Socket socket;
      try {
        socket =
            ReservedPorts.reservePort(
                new InetSocketAddress(
                    options.listenAddress().host(),
                    options.firstPort() + (startIndex + index) % rangeSize));
      } catch (BindException e) {
        continue;
      }
      sockets.add(socket);
      return new Endpoint(options.advertisedHost(), socket.getLocalPort());
    }
    throw new IOException(
        "no port is free in the range " + options.firstPort() + "-" + options.lastPort());
  }

  /** Reserves a port of an earlier agent again, although its connections may be in TIME_WAIT. */
  void restorePort(AgentOptions options, int port) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(options.listenAddress().host(), port));
  }

  void releasePorts() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
