package org.lossmeter.adapters.sql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import org.lossmeter.network.QueueBudget;

/** The writes of one connection that wait for their commit to start. Not thread-safe. */
final class WriteQueue {
  private static final int MAX_QUEUED_BYTES = 48 << 10;

  /** The heap of a {@link Write} and its strings, without their characters. */
  private static final int WRITE_OVERHEAD_BYTES = 120;

  /** A probe row, in hexadecimal. */
  record Write(String keyHex, String valueHex) {
    int parseClientId() {
      return HexFormat.fromHexDigits(valueHex, 0, 2 * Integer.BYTES);
    }

    long parseSequence() {
      return HexFormat.fromHexDigitsToLong(
          valueHex, 2 * Integer.BYTES, 2 * (Integer.BYTES + Long.BYTES));
    }
  }

  private final Deque<Write> writes = new ArrayDeque<>();
  private final QueueBudget.Account memory;
  private int queuedBytes;

  WriteQueue(QueueBudget budget) {
    memory = budget.openAccount();
  }

  void addWrite(byte[] key, int keyLength, byte[] value, int valueLength) {
    writes.add(
        new Write(
            HexFormat.of().formatHex(key, 0, keyLength),
            HexFormat.of().formatHex(value, 0, valueLength)));
    queuedBytes += keyLength + valueLength;
    memory.addBytes(WRITE_OVERHEAD_BYTES + 2L * (keyLength + valueLength));
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES || memory.isExhausted();
  }

  void discardWrites() {
    takeWrites(writes.size());
  }

  List<Write> takeWrites(int maxCount) {
    List<Write> taken = new ArrayList<>();
    while (taken.size() < maxCount && !writes.isEmpty()) {
      Write write = writes.remove();
      int characterCount = write.keyHex().length() + write.valueHex().length();
      queuedBytes -= characterCount / 2;
      memory.removeBytes(WRITE_OVERHEAD_BYTES + characterCount);
      taken.add(write);
    }
    return taken;
  }
}
