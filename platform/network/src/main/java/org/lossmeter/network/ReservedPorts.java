package org.lossmeter.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * Reserves a port with a bound socket that never listens. Linux lets a listener with SO_REUSEADDR
 * share that port, and gives it to no other socket.
 */
public final class ReservedPorts {
  private ReservedPorts() {}

  /** Returns the socket that holds {@code address} until it is closed. */
  public static Socket reservePort(InetSocketAddress address) throws IOException {
    Socket socket = new Socket();
    try {
      socket.bind(address);
      socket.setReuseAddress(true);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }
}
