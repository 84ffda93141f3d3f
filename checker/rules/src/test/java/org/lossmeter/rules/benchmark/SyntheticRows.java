package org.lossmeter.rules.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.RowSink;

/**
 * Generates the rows of 400 Zipf-distributed clients without storing them. One write in every
 * 10,000 is omitted, at a position that varies.
 */
final class SyntheticRows {
  static final String ATTEMPT_ID = "00000000000000a1";

  /** The order in which a reader meets the rows. */
  enum Order {
    /** Commit order, as in a log: clients alternate and each client's sequence numbers ascend. */
    INTERLEAVED(1),
    /** No locality, as in a state that is read key by key. The stride is a prime. */
    SCATTERED(15_485_863);

    private final long stride;

    Order(long stride) {
      this.stride = stride;
    }
  }

  private static final int CLIENT_COUNT = 400;
  private static final int PERIOD = 1 << 12;
  private static final int LOSS_INTERVAL = 10_000;
  private static final int VALUE_BYTES = 24;

  /** Keeps the threads' value buffers on separate cache lines. */
  private static final int PADDING_BYTES = 128;

  private final long writeCount;
  private final int[] clientIdBySlot = new int[PERIOD];
  private final int[] rankBySlot = new int[PERIOD];
  private final int[] slotCountByClient = new int[CLIENT_COUNT + 1];

  SyntheticRows(long writeCount) {
    this.writeCount = writeCount;
    Random random = new Random(1);
    for (int slot = 0; slot < PERIOD; slot++) {
      // A log-uniform draw approximates a Zipf distribution with exponent 1.
      int clientId =
          slot < CLIENT_COUNT ? slot + 1 : (int) Math.pow(CLIENT_COUNT + 1, random.nextDouble());
      clientIdBySlot[slot] = clientId;
      rankBySlot[slot] = ++slotCountByClient[clientId];
    }
  }

  /** Sends one of {@code partitionCount} disjoint partitions of the rows to {@code sink}. */
  void sendPartition(Order order, int partition, int partitionCount, RowSink sink) {
    ProbeCodec codec = new ProbeCodec(ATTEMPT_ID);
    byte[] key = "account:12345".getBytes(UTF_8);
    byte[] value = new byte[VALUE_BYTES + 2 * PADDING_BYTES];
    long start = writeCount * partition / partitionCount;
    long end = writeCount * (partition + 1) / partitionCount;
    long stride = order.stride % writeCount;
    long index = start * stride % writeCount;
    for (long position = start; position < end; position++) {
      if (index != findLostIndex(index / LOSS_INTERVAL)) {
        codec.encodeHeader(
            getClientId(index),
            getSequence(index),
            key,
            0,
            key.length,
            value,
            PADDING_BYTES,
            VALUE_BYTES);
        sink.acceptRow(key, 0, key.length, value, PADDING_BYTES, VALUE_BYTES);
      }
      index += index + stride < writeCount ? stride : stride - writeCount;
    }
  }

  /** Returns outcomes in which every write is acknowledged. */
  Outcomes createOutcomes() {
    Map<Integer, Long> lastSequences = new HashMap<>();
    for (long index = Math.max(0, writeCount - PERIOD); index < writeCount; index++) {
      lastSequences.put(getClientId(index), getSequence(index));
    }
    Outcomes outcomes = new Outcomes();
    lastSequences.forEach(
        (clientId, last) -> outcomes.add(clientId, 1, last, Outcome.ACKNOWLEDGED, "database-1"));
    return outcomes;
  }

  IdentitySet createLostSet() {
    IdentitySet lost = new IdentitySet();
    for (long block = 0; findLostIndex(block) < writeCount; block++) {
      long index = findLostIndex(block);
      lost.add(getClientId(index), getSequence(index), getSequence(index));
    }
    return lost;
  }

  private static long findLostIndex(long block) {
    return block * LOSS_INTERVAL + block * 7_919 % LOSS_INTERVAL;
  }

  private int getClientId(long index) {
    return clientIdBySlot[(int) (index % PERIOD)];
  }

  private long getSequence(long index) {
    return index / PERIOD * slotCountByClient[getClientId(index)]
        + rankBySlot[(int) (index % PERIOD)];
  }
}
