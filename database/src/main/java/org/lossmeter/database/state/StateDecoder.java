package org.lossmeter.database.state;

import org.lossmeter.core.RowSink;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.MalformedDataException;

/** Decodes exported state blocks into rows. Not thread-safe. */
public final class StateDecoder {
  private final Block block = new Block();
  private final ByteSlices keys;

  /** {@code encodedKeys} is the result of {@link StateStore#encodeKeys}. */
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

  /** Consumes one frame, passes its rows to {@code sink} and returns their number. */
  public int decodeBlock(ByteReader frames, RowSink sink) {
    block.readFrom(frames);
    ByteSlices values = block.getValues();
    int row = 0;
    for (int run = 0; run < block.getRunCount(); run++) {
      int keyId = block.getKeyId(run);
      if (keyId < 0 || keyId >= keys.getCount()) {
        throw new MalformedDataException("key ID " + keyId + " is not one of " + keys.getCount());
      }
      int keyOffset = keys.getOffset(keyId);
      int keyLength = keys.getLength(keyId);
      for (int endRow = row + block.getRowCount(run); row < endRow; row++) {
        sink.acceptRow(
            keys.getArray(),
            keyOffset,
            keyLength,
            values.getArray(),
            values.getOffset(row),
            values.getLength(row));
      }
    }
    return row;
  }
}
