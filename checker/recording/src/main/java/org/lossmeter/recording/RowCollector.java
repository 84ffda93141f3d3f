package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.lossmeter.recording.scan.StripedIdentitySet;

/**
 * Turns the rows of one final read, in any order and from any number of threads, into a {@link
 * RowScan}. It checks every row's checksum and ignores reserved keys. The scan does not depend on
 * how the rows were ordered or divided among sinks.
 */
public final class RowCollector {
  private static final byte[] RESERVED_PREFIX = ProbeCodec.RESERVED_KEY_PREFIX.getBytes(US_ASCII);

  private final String attemptId;
  private final StripedIdentitySet identities = new StripedIdentitySet();
  private final List<Sink> sinks = new ArrayList<>();
  private final NavigableSet<CorruptRow> corruptRows = new TreeSet<>();
  private long corruptRowCount;

  public RowCollector(String attemptId) {
    this.attemptId = attemptId;
  }

  /** Returns a sink for one thread. Each sink retains 200 KB to 6 MB. Thread-safe. */
  public synchronized RowSink createSink() {
    Sink sink = new Sink();
    sinks.add(sink);
    return sink;
  }

  /** Returns the scan. The last use of every sink must happen before this call. */
  public synchronized RowScan finish() {
    long rowCount = corruptRowCount;
    for (Sink sink : sinks) {
      rowCount += sink.inserter.flush();
    }
    return new RowScan(
        identities.getIdentities(),
        identities.getDuplicates(),
        List.copyOf(corruptRows),
        corruptRowCount,
        rowCount);
  }

  private synchronized void addCorruptRow(CorruptRow row) {
    corruptRowCount++;
    corruptRows.add(row);
    if (corruptRows.size() > RowScan.MAX_LISTED_CORRUPT_ROWS) {
      corruptRows.pollLast();
    }
  }

  private static boolean isReserved(byte[] key, int keyOffset, int keyLength) {
    int length = RESERVED_PREFIX.length;
    return keyLength >= length
        && key[keyOffset] == RESERVED_PREFIX[0]
        && Arrays.equals(key, keyOffset, keyOffset + length, RESERVED_PREFIX, 0, length);
  }

  private static boolean isInRange(long sequence) {
    return sequence >= 0 && sequence <= RangeSet.MAX_VALUE;
  }

  private final class Sink implements RowSink {
    private final ProbeCodec codec = new ProbeCodec(attemptId);
    private final ShortProbeVerifier verifier = new ShortProbeVerifier(attemptId);
    private final StripedIdentitySet.Inserter inserter = identities.createInserter();

    /** The key of a short probe is shorter than the reserved prefix. */
    @Override
    public void acceptRows(RowBatch rows) {
      if (verifier.verifyRows(rows)) {
        addIdentities(rows);
      } else {
        rows.readRows(this);
      }
    }

    private void addIdentities(RowBatch rows) {
      for (int row = 0; row < rows.rowCount; row++) {
        int offset = rows.valueOffsets[row];
        inserter.add(
            ProbeCodec.readClientId(rows.values, offset),
            ProbeCodec.readSequence(rows.values, offset));
      }
    }

    @Override
    public void acceptRow(
        byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
      if (isReserved(key, keyOffset, keyLength)) {
        return;
      }
      boolean hasHeader = valueLength >= ProbeCodec.HEADER_BYTES;
      int clientId = hasHeader ? ProbeCodec.readClientId(value, valueOffset) : 0;
      long sequence = hasHeader ? ProbeCodec.readSequence(value, valueOffset) : 0;
      if (isInRange(sequence)
          && codec.isValid(key, keyOffset, keyLength, value, valueOffset, valueLength)) {
        inserter.add(clientId, sequence);
      } else {
        int keyEnd = keyOffset + Math.min(keyLength, CorruptRow.MAX_KEY_BYTES);
        addCorruptRow(
            new CorruptRow(clientId, sequence, HexFormat.of().formatHex(key, keyOffset, keyEnd)));
      }
    }
  }
}
