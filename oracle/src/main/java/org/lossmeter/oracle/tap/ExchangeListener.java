package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBuf;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;

/** Receives one connection's decoded requests, and one reply per request in the same order. */
record ExchangeListener(ConnectionRecorder recorder, TapServer server) {
  /** Records the write whose probe value starts at the reader index of {@code value}. */
  void recordWrite(ByteBuf value) {
    int clientId = value.readInt();
    long sequence = value.readLong();
    recorder.recordWrite(clientId, sequence, System.currentTimeMillis());
    server.updateLastSequence(clientId, sequence);
  }

  void recordOtherCommand() {
    recorder.recordOtherCommand();
  }

  void recordReply(Reply reply) {
    recorder.recordReply(reply);
  }
}
