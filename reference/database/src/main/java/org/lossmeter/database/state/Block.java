package org.lossmeter.database.state;

import java.util.List;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.IntColumn;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.format.SliceCodec;

/**
 * A reusable buffer for one frame of the state file. Its values are divided into runs. A run is
 * consecutive values of one list, and a block holds at most one run per key. Not thread-safe.
 */
final class Block {
  /** The previous block of a list's first run. */
  static final long NO_OFFSET = -1;

  private final SliceCodec codec = new SliceCodec();
  private final ByteSlices values = new ByteSlices();
  private final IntColumn keyIds = new IntColumn();
  private final IntColumn rowCounts = new IntColumn();
  private final IntColumn previousBlockHighBits = new IntColumn();
  private final IntColumn previousBlockLowBits = new IntColumn();
  private final List<IntColumn> runColumns =
      List.of(keyIds, rowCounts, previousBlockHighBits, previousBlockLowBits);

  /** Returns the values of all runs, in run order. */
  ByteSlices getValues() {
    return values;
  }

  int getRunCount() {
    return keyIds.getCount();
  }

  int getKeyId(int run) {
    return keyIds.getInt(run);
  }

  int getRowCount(int run) {
    return rowCounts.getInt(run);
  }

  /** Returns the file offset of the block with the list's preceding run, or {@link #NO_OFFSET}. */
  long getPreviousBlock(int run) {
    return ((long) previousBlockHighBits.getInt(run) << Integer.SIZE)
        | Integer.toUnsignedLong(previousBlockLowBits.getInt(run));
  }

  void addRun(int keyId, int rowCount, long previousBlock) {
    keyIds.addInt(keyId);
    rowCounts.addInt(rowCount);
    previousBlockHighBits.addInt((int) (previousBlock >> Integer.SIZE));
    previousBlockLowBits.addInt((int) previousBlock);
  }

  /** Appends the content to {@code output} as one frame and removes it from this block. */
  void drainTo(ByteWriter output) {
    int frameOffset = Frames.startFrame(output);
    output.writeVarint(getRunCount());
    for (IntColumn column : runColumns) {
      column.writeTo(output);
      column.resize(0);
    }
    codec.encodeSlices(values, output);
    values.clear();
    Frames.finishFrame(output, frameOffset);
  }

  /** Replaces the content with the next frame of {@code frames} and verifies its checksum. */
  void readFrom(ByteReader frames) {
    ByteReader body = Frames.readBody(frames);
    int runCount = body.readSize();
    for (IntColumn column : runColumns) {
      column.readFrom(body, runCount);
    }
    codec.decodeSlices(body, sumRowCounts(), values);
  }

  private int sumRowCounts() {
    int sum = 0;
    for (int run = 0; run < getRunCount(); run++) {
      sum += getRowCount(run);
      if (getRowCount(run) <= 0 || sum < 0) {
        throw new MalformedDataException("run of " + getRowCount(run) + " rows is out of range");
      }
    }
    return sum;
  }
}
