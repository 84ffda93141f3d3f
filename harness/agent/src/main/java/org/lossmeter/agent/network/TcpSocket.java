package org.lossmeter.agent.network;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.common.Endpoint;

/** A row of a namespace's {@code /proc/net/tcp} or {@code tcp6}. */
record TcpSocket(Endpoint local, Endpoint remote, int state) {
  private static final int ESTABLISHED = 1;
  private static final int FIN_WAIT_1 = 4;
  private static final int LAST_ACK = 9;
  private static final int LISTEN = 10;
  private static final int CLOSING = 11;

  private static final int WORD_DIGITS = 2 * Integer.BYTES;

  /** Starts no process, because a fault step waits for the result. */
  static List<TcpSocket> listSockets(Namespace namespace) throws IOException {
    List<TcpSocket> sockets = new ArrayList<>();
    for (String name : List.of("tcp", "tcp6")) {
      Path file = Path.of("/proc/" + namespace.getHolderPid() + "/net/" + name);
      // A kernel without IPv6 has no tcp6.
      if (name.equals("tcp") || Files.exists(file)) {
        for (String line : Files.readAllLines(file).stream().skip(1).toList()) {
          String[] fields = line.strip().split(" +", 5);
          sockets.add(
              new TcpSocket(
                  parseAddress(fields[1]),
                  parseAddress(fields[2]),
                  Integer.parseInt(fields[3], 16)));
        }
      }
    }
    return sockets;
  }

  boolean isEstablished() {
    return state == ESTABLISHED;
  }

  boolean isListening() {
    return state == LISTEN;
  }

  /** Returns whether the socket is closed, and its peer has yet to acknowledge all that it sent. */
  boolean isClosing() {
    return state == FIN_WAIT_1 || state == LAST_ACK || state == CLOSING;
  }

  /** The address consists of 32-bit words in native byte order. A mapped one becomes IPv4. */
  private static Endpoint parseAddress(String text) throws IOException {
    String[] parts = text.split(":", 2);
    ByteBuffer bytes = ByteBuffer.allocate(parts[0].length() / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < parts[0].length(); index += WORD_DIGITS) {
      bytes.putInt(Integer.parseUnsignedInt(parts[0], index, index + WORD_DIGITS, 16));
    }
    return new Endpoint(
        InetAddress.getByAddress(bytes.array()).getHostAddress(), Integer.parseInt(parts[1], 16));
  }
}
