package org.lossmeter.database.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Replaces the first {@link #PREFIX_BYTES} of strings by a dense code, without loss. The prefix is
 * read as a 4-byte group and an 8-byte counter. The dictionary holds each group's range of
 * counters, and a code is an index into the concatenation of those ranges. If each group counts up
 * without gaps, the codes of {@code n} strings take {@code log2(n)} bits in any order. Immutable.
 */
public final class CounterDictionary {
  /** The dictionary of strings that it would not shrink. */
  public static final CounterDictionary EMPTY = new CounterDictionary(0, new long[0], new int[1]);

  /** With fewer, the ranges take about as much space as the codes save. */
  public static final int MIN_STRINGS_PER_GROUP = 4;

  static final int PREFIX_BYTES = Integer.BYTES + Long.BYTES;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_CODE_COUNT = 1 << 30;
  private static final int BUCKET_BITS = 11;

  private final int firstGroup;
  private final long[] firstCounters;

  /** The first code of each group, then the number of codes. */
  private final int[] firstCodes;

  /** Element {@code n} is the index of the group with the code {@code n << bucketShift}. */
  private final int[] bucketGroups;

  private final int bucketShift;

  private CounterDictionary(int firstGroup, long[] firstCounters, int[] firstCodes) {
    this.firstGroup = firstGroup;
    this.firstCounters = firstCounters;
    this.firstCodes = firstCodes;
    bucketShift =
        Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(getCodeCount()) - BUCKET_BITS);
    bucketGroups = new int[(getCodeCount() >>> bucketShift) + 2];
    int group = 0;
    for (int bucket = 0; bucket < bucketGroups.length; bucket++) {
      while (group + 1 < firstCounters.length && firstCodes[group + 1] <= bucket << bucketShift) {
        group++;
      }
      bucketGroups[bucket] = group;
    }
  }

  /** Returns a dictionary that has a code for each of {@code slices}, or {@link #EMPTY}. */
  public static CounterDictionary buildDictionary(ByteSlices slices) {
    byte[] array = slices.getArray();
    int[] offsets = slices.getOffsets();
    int count = slices.getCount();
    int minGroup = Integer.MAX_VALUE;
    int maxGroup = 0;
    for (int index = 0; index < count; index++) {
      if (offsets[index + 1] - offsets[index] < PREFIX_BYTES) {
        return EMPTY;
      }
      int group = (int) ByteWriter.INT.get(array, offsets[index]);
      minGroup = Math.min(minGroup, group);
      maxGroup = Math.max(maxGroup, group);
    }
    if (count == 0 || minGroup < 0 || maxGroup - minGroup >= count / MIN_STRINGS_PER_GROUP) {
      return EMPTY;
    }
    long[] minCounters = new long[maxGroup - minGroup + 1];
    long[] maxCounters = new long[minCounters.length];
    Arrays.fill(minCounters, Long.MAX_VALUE);
    Arrays.fill(maxCounters, -1);
    for (int index = 0; index < count; index++) {
      int group = (int) ByteWriter.INT.get(array, offsets[index]) - minGroup;
      long counter = (long) LONG.get(array, offsets[index] + Integer.BYTES);
      minCounters[group] = Math.min(minCounters[group], counter);
      maxCounters[group] = Math.max(maxCounters[group], counter);
    }
    return concatenateRanges(minGroup, minCounters, maxCounters);
  }

  public static CounterDictionary readFrom(ByteReader input) {
    int firstGroup = input.readSize();
    int groupCount = input.readSize();
    if (groupCount > input.getRemaining()) {
      throw new MalformedDataException(
          groupCount + " groups exceed " + input.getRemaining() + " bytes");
    }
    long[] firstCounters = new long[groupCount];
    int[] firstCodes = new int[groupCount + 1];
    for (int group = 0; group < groupCount; group++) {
      int codeCount = input.readSize();
      if (codeCount > MAX_CODE_COUNT - firstCodes[group]) {
        throw new MalformedDataException("dictionary exceeds " + MAX_CODE_COUNT + " codes");
      }
      firstCodes[group + 1] = firstCodes[group] + codeCount;
      firstCounters[group] = codeCount == 0 ? 0 : input.readVarint();
    }
    return new CounterDictionary(firstGroup, firstCounters, firstCodes);
  }

  public void writeTo(ByteWriter output) {
    output.writeVarint(firstGroup);
    output.writeVarint(firstCounters.length);
    for (int group = 0; group < firstCounters.length; group++) {
      int codeCount = firstCodes[group + 1] - firstCodes[group];
      output.writeVarint(codeCount);
      if (codeCount > 0) {
        output.writeVarint(firstCounters[group]);
      }
    }
  }

  boolean isEmpty() {
    return getCodeCount() == 0;
  }

  /** {@code slices} must be among those from which this dictionary was built. */
  void computeCodes(ByteSlices slices, int[] codes) {
    byte[] array = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int group = (int) ByteWriter.INT.get(array, offsets[index]) - firstGroup;
      long counter = (long) LONG.get(array, offsets[index] + Integer.BYTES);
      codes[index] = firstCodes[group] + (int) (counter - firstCounters[group]);
    }
  }

  /** Stores the prefix of each code in the slice with the same index. */
  void fillPrefixes(int[] codes, ByteSlices slices) {
    byte[] destination = slices.getArray();
    int[] offsets = slices.getOffsets();
    int codeCount = getCodeCount();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int code = codes[index];
      if (code < 0 || code >= codeCount) {
        throw new MalformedDataException("code " + code + " is not one of " + codeCount);
      }
      int group = findGroup(code);
      ByteWriter.INT.set(destination, offsets[index], firstGroup + group);
      LONG.set(
          destination,
          offsets[index] + Integer.BYTES,
          firstCounters[group] + (code - firstCodes[group]));
    }
  }

  private static CounterDictionary concatenateRanges(
      int firstGroup, long[] minCounters, long[] maxCounters) {
    int[] firstCodes = new int[minCounters.length + 1];
    for (int group = 0; group < minCounters.length; group++) {
      long distance = maxCounters[group] < 0 ? -1 : maxCounters[group] - minCounters[group];
      if (minCounters[group] < 0 || distance >= MAX_CODE_COUNT - firstCodes[group]) {
        return EMPTY;
      }
      firstCodes[group + 1] = firstCodes[group] + (int) distance + 1;
    }
    return new CounterDictionary(firstGroup, minCounters, firstCodes);
  }

  private int getCodeCount() {
    return firstCodes[firstCodes.length - 1];
  }

  /** Returns the last group that starts at or before {@code code}. Most buckets have only one. */
  private int findGroup(int code) {
    int low = bucketGroups[code >>> bucketShift];
    int high = bucketGroups[(code >>> bucketShift) + 1];
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstCodes[middle] <= code) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
