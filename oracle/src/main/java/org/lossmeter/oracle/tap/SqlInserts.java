package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;

/**
 * Records the probe rows of INSERT statements. Their ack is the success of the INSERT or, inside a
 * transaction, of the COMMIT. A duplicate key in the INSERT is an ack too, as it is to an
 * application that retries. A connection has at most one statement in flight.
 */
final class SqlInserts {
  /** Matches a row of two hex literals and captures the first 12 bytes of the second. */
  private static final Pattern ROW = Pattern.compile("\\([^,()]+,(?:x'|'\\\\x)(\\p{XDigit}{24})");

  /** How a statement ended. */
  enum Result {
    SUCCESS,
    DUPLICATE_KEY,
    ERROR
  }

  private enum Pending {
    NONE,
    PROBES,
    COMMIT,
    OTHER
  }

  private final ExchangeListener listener;
  private Pending pending = Pending.NONE;
  private boolean inTransaction;
  private int pendingRowCount;

  SqlInserts(ExchangeListener listener) {
    this.listener = listener;
  }

  void recordStatement(String sql) {
    if (pendingRowCount > 0 && pending != Pending.NONE) {
      throw new IllegalStateException("a statement was sent before the reply to its predecessor");
    }
    pending = sql.startsWith("COMMIT") ? Pending.COMMIT : Pending.OTHER;
    if (sql.startsWith("ROLLBACK")) {
      finishRows(Reply.ERROR);
      inTransaction = false;
    }
    inTransaction =
        sql.startsWith("START TRANSACTION") || (inTransaction && pending != Pending.COMMIT);
    Matcher row = ROW.matcher(sql);
    while (sql.startsWith("INSERT INTO lossmeter_") && row.find()) {
      listener.recordWrite(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(row.group(1))));
      pendingRowCount++;
      pending = Pending.PROBES;
    }
  }

  /** Only the first result after a statement counts. */
  void recordResult(Result result) {
    if (pending == Pending.NONE) {
      return;
    }
    if (result != Result.SUCCESS) {
      finishRows(
          result == Result.DUPLICATE_KEY && pending == Pending.PROBES ? Reply.ACK : Reply.ERROR);
    } else if (!inTransaction) {
      finishRows(Reply.ACK);
    }
    pending = Pending.NONE;
  }

  private void finishRows(Reply reply) {
    for (; pendingRowCount > 0; pendingRowCount--) {
      listener.recordReply(reply);
    }
  }
}
