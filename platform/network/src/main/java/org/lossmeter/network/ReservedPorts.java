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
    return bindSocket(address, /* reuseAddress= */ false);
  }

  /** Like {@link #reservePort}, but succeeds although the port's connections are in TIME_WAIT. */
  public static Socket restorePort(InetSocketAddress address) throws IOException {
    return bindSocket(address, /* reuseAddress= */ true);
  }

  private static Socket bindSocket(InetSocketAddress address, boolean reuseAddress)
      throws IOException {
    Socket socket = new Socket();
    try {
      socket.setReuseAddress(reuseAddress);
      socket.bind(address);
      socket.setReuseAddress(true);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }
}
