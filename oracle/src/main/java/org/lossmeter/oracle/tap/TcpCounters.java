package org.lossmeter.oracle.tap;

import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.lossmeter.oracle.Libc;

/**
 * The kernel's byte counters of one accepted socket. It holds a duplicate descriptor, so the final
 * values are readable after the channel has closed.
 */
final class TcpCounters implements AutoCloseable {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  private static final int TCP_CLOSE = 7;

  // Offsets in struct tcp_info of linux/tcp.h.
  private static final int STATE = 0;
  private static final int BYTES_ACKED = 120;
  private static final int BYTES_RECEIVED = 128;
  private static final int BYTES_SENT = 200;
  private static final int BYTES_RETRANSMITTED = 208;
  private static final int INFO_LENGTH = 216;

  private final ByteBuffer info = ByteBuffer.allocate(INFO_LENGTH).order(ByteOrder.nativeOrder());
  private final int descriptor;

  TcpCounters(EpollSocketChannel channel) {
    descriptor = Libc.dup(channel.fd().intValue());
  }

  /** Returns how many bytes the peer's TCP has acknowledged. */
  long readAcknowledgedBytes() {
    return readInfo().getLong(BYTES_ACKED);
  }

  /** Returns how many bytes have arrived. A FIN counts as one. */
  long readReceivedBytes() {
    return readInfo().getLong(BYTES_RECEIVED);
  }

  /** Returns how many distinct bytes have left the send queue for the peer. */
  long readTransmittedBytes() {
    ByteBuffer counters = readInfo();
    return counters.getLong(BYTES_SENT) - counters.getLong(BYTES_RETRANSMITTED);
  }

  /** Returns whether the connection has been reset with more than {@code byteCount} received. */
  boolean isResetBeyond(long byteCount) {
    ByteBuffer counters = readInfo();
    return counters.get(STATE) == TCP_CLOSE && counters.getLong(BYTES_RECEIVED) > byteCount;
  }

  private ByteBuffer readInfo() {
    int[] length = {INFO_LENGTH};
    Libc.getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, info.array(), length);
    if (length[0] < INFO_LENGTH) {
      throw new IllegalStateException(
          "TCP_INFO has " + length[0] + " bytes; the tap needs Linux 4.19 or later");
    }
    return info;
  }

  @Override
  public void close() {
    Libc.close(descriptor);
  }
}
