package org.lossmeter.adapters.sql;

import io.netty.buffer.ByteBuf;

/** The two messages of a database's protocol that {@link DirectCommits} handles. Thread-safe. */
public interface WireFormat {
  /** Returns what the driver sends for the ASCII statement {@code sql} on a plain connection. */
  byte[] encodeStatement(String sql);

  /**
   * Returns true only if the readable bytes of {@code reply} are exactly the success of an INSERT
   * of {@code rowCount} rows, after which no transaction is open. Does not modify {@code reply}.
   */
  boolean isPlainAck(ByteBuf reply, int rowCount);
}
