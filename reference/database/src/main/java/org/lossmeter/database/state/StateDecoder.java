package org.lossmeter.database.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.CounterDictionary;
import org.lossmeter.database.format.IntColumn;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.recording.RowSink;

/** Decodes exported segments into rows. Not thread-safe. */
public final class StateDecoder {
  private final Block block = new Block();
  private final IntColumn rowKeyIds = new IntColumn();
  private final ByteSlices keys;
  private @Nullable CounterDictionary dictionary;

  /** {@code encodedKeys} is the result of {@link StateStore#viewKeys}. */
  public StateDecoder(ByteReader encodedKeys) {
    this(new ByteSlices());
    ByteReader input = encodedKeys.duplicate();
    while (input.hasRemaining()) {
      int length = input.readSize();
      keys.addSlice(input.getArray(), input.skipBytes(length), length);
    }
  }

  private StateDecoder(ByteSlices keys) {
    this.keys = keys;
  }

  /** Returns a decoder for another thread that shares this one's keys. Thread-safe. */
  public StateDecoder duplicate() {
    return new StateDecoder(keys);
  }

  /**
   * Consumes one frame, passes its rows to {@code sink} and returns their number. The frames of a
   * segment must be decoded in order.
   */
  public int decodeFrame(ByteReader frames, RowSink sink) {
    SegmentFrame frame = SegmentFrame.readFrom(frames);
    if (frame.type() != SegmentFrame.Type.BLOCK) {
      dictionary =
          frame.type() == SegmentFrame.Type.DICTIONARY
              ? CounterDictionary.readFrom(frame.body())
              : null;
      return 0;
    }
    if (dictionary == null) {
      throw new MalformedDataException("a block precedes the dictionary of its segment");
    }
    block.readRuns(frame.body());
    block.readValues(frame.body(), dictionary);
    int rowCount = block.getValues().getCount();
    sink.acceptRows(ByteSlices.asRows(keys, expandRuns(rowCount), block.getValues()));
    return rowCount;
  }

  /**
   * Returns each row's key ID, as a running total of changes so that no branch depends on a run.
   */
  private int[] expandRuns(int rowCount) {
    int[] keyIds = rowKeyIds.resize(rowCount);
    Arrays.fill(keyIds, 0, rowCount, 0);
    int firstRow = 0;
    int previousKeyId = 0;
    for (int run = 0; run < block.getRunCount(); run++) {
      int keyId = block.getKeyId(run);
      if (keyId < 0 || keyId >= keys.getCount()) {
        throw new MalformedDataException("key ID " + keyId + " is not one of " + keys.getCount());
      }
      keyIds[firstRow] = keyId - previousKeyId;
      previousKeyId = keyId;
      firstRow += block.getRowCount(run);
    }
    int total = 0;
    for (int row = 0; row < rowCount; row++) {
      total += keyIds[row];
      keyIds[row] = total;
    }
    return keyIds;
  }
}
