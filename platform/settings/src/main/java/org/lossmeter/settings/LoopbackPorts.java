package org.lossmeter.settings;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Deque;
import org.lossmeter.common.Endpoint;

/**
 * Reserves ports for a plan that runs without an agent. A bound socket that never listens keeps the
 * kernel from giving its port to another socket, while a listener with SO_REUSEADDR can still bind
 * it.
 */
final class LoopbackPorts {
  static final String HOST = "127.0.0.1";

  /** A plan is never closed, so the oldest reservations end once there are this many. */
  private static final int MAX_RESERVATIONS = 2_048;

  private static final Deque<Socket> RESERVATIONS = new ArrayDeque<>();

  private LoopbackPorts() {}

  static synchronized Endpoint reservePort() {
    try {
      if (RESERVATIONS.size() == MAX_RESERVATIONS) {
        RESERVATIONS.remove().close();
      }
      Socket socket = new Socket();
      RESERVATIONS.add(socket);
      socket.bind(new InetSocketAddress(0));
      socket.setReuseAddress(true);
      return new Endpoint(HOST, socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
