package org.lossmeter.database.state;

import java.util.Arrays;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.CounterDictionary;
import org.lossmeter.database.format.GammaInts;
import org.lossmeter.database.format.IntColumn;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.format.SliceCodec;

/**
 * A reusable buffer for the body of a {@link SegmentFrame.Type#BLOCK} frame. Its values are divided
 * into runs. A run is consecutive values of one list, and the runs' key IDs ascend. Not
 * thread-safe.
 */
final class Block {
  private final SliceCodec codec = new SliceCodec();
  private final ByteSlices values = new ByteSlices();
  private final IntColumn keyIds = new IntColumn();
  private final IntColumn rowCounts = new IntColumn();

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

  /** Returns the run of {@code keyId}, or a negative number. */
  int findRun(int keyId) {
    return Arrays.binarySearch(keyIds.resize(getRunCount()), 0, getRunCount(), keyId);
  }

  void addRun(int keyId, int rowCount) {
    keyIds.addInt(keyId);
    rowCounts.addInt(rowCount);
  }

  /** Appends the content to {@code output} and removes it from this block. */
  void drainTo(CounterDictionary dictionary, ByteWriter output) {
    int[] gaps = keyIds.resize(getRunCount());
    for (int run = getRunCount() - 1; run >= 0; run--) {
      gaps[run] -= run == 0 ? -1 : gaps[run - 1];
    }
    output.writeVarint(getRunCount());
    GammaInts.encodeInts(keyIds, output);
    GammaInts.encodeInts(rowCounts, output);
    codec.encodeSlices(values, dictionary, output);
    keyIds.resize(0);
    rowCounts.resize(0);
    values.clear();
  }

  /** Replaces the runs with those at the start of {@code body}. */
  void readRuns(ByteReader body) {
    int runCount = body.readSize();
    GammaInts.decodeInts(body, runCount, keyIds);
    GammaInts.decodeInts(body, runCount, rowCounts);
    int[] elements = keyIds.resize(runCount);
    int keyId = -1;
    for (int run = 0; run < runCount; run++) {
      keyId += elements[run];
      if (keyId < 0) {
        throw new MalformedDataException("key ID of run " + run + " exceeds 31 bits");
      }
      elements[run] = keyId;
    }
  }

  /** Replaces the values with the rest of the {@code body} that {@link #readRuns} has read. */
  void readValues(ByteReader body, CounterDictionary dictionary) {
    long rowCount = 0;
    for (int run = 0; run < getRunCount(); run++) {
      rowCount += getRowCount(run);
    }
    codec.decodeSlices(body, (int) Math.min(rowCount, Integer.MAX_VALUE), dictionary, values);
  }
}
