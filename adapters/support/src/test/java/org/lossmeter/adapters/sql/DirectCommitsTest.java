package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Repeats every test of the superclass on a connection whose commit bypasses the driver. */
class DirectCommitsTest extends SqlWriteConnectionTest {
  private final AtomicInteger directAckCount = new AtomicInteger();
  private volatile int encodedRequest = INSERT_REQUEST;

  @Override
  WireFormat createWireFormat() {
    return new WireFormat() {
      @Override
      public byte[] encodeStatement(String sql) {
        return new byte[] {(byte) encodedRequest};
      }

      @Override
      public boolean isPlainAck(ByteBuf reply, int rowCount) {
        boolean ack =
            !inTransaction
                && reply.readableBytes() == 1
                && reply.getByte(reply.readerIndex()) == rowCount;
        directAckCount.addAndGet(ack ? 1 : 0);
        return ack;
      }
    };
  }

  /** The driver sends a connection's first commit. */
  @Override
  void prepareConnection() throws Exception {
    sendRow();
    assertThat(server.getInputStream().read()).isEqualTo(INSERT_REQUEST);
    server.getOutputStream().write(1);
    await().until(() -> listener.getCalls().contains("ACKNOWLEDGED"));
    earlierCallCount = 1;
  }

  @Test
  void sendsEachQueuedCommitOnceWithoutTheDriver() throws Exception {
    startInsert(this::createDialedSocket);
    sendRow();

    server.getOutputStream().write(1);
    assertThat(server.getInputStream().read()).isEqualTo(INSERT_REQUEST);
    server.getOutputStream().write(1);
    await().until(() -> listener.getCalls().size() == 3);
    connection.close();

    assertCalls("ACKNOWLEDGED", "ACKNOWLEDGED", "closed");
    assertThat(directAckCount).hasValue(2);
    assertThat(server.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closeByTheServerLeavesTheCommitUnanswered() throws Exception {
    startInsert(this::createDialedSocket);

    server.close();

    assertCalls("closed");
  }

  /** TLS is such a difference. */
  @Test
  void driverWhoseRequestDiffersKeepsTheConnection() throws Exception {
    encodedRequest = INSERT_REQUEST + 1;
    startInsert(this::createDialedSocket);

    server.getOutputStream().write(1);
    await().until(() -> listener.getCalls().size() == 2);

    assertThat(directAckCount).hasValue(0);
  }
}
