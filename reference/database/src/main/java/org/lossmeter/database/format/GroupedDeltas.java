package org.lossmeter.database.format;

import java.util.Arrays;

/**
 * Encodes a column of {@link SliceCodec} that interleaves several counters. Strings whose first
 * columns have equal low bits form a group. The encoding is the group count, the first element of
 * each group, and each other element's difference from its predecessor in the group. Both lists are
 * {@link PackedInts} in string order. Not thread-safe.
 */
final class GroupedDeltas {
  private static final int MAX_GROUP_COUNT = 1 << 10;

  /** All bits are set for a group that has no element yet. */
  private final byte[] newMasks = new byte[MAX_GROUP_COUNT];

  private final int[] previous = new int[MAX_GROUP_COUNT];
  private final IntColumn firstElements = new IntColumn();
  private final IntColumn deltas = new IntColumn();

  /** {@code elements} has one element for each of {@code slices}. */
  void encodeColumn(ByteSlices slices, int[] elements, ByteWriter output) {
    int count = slices.getCount();
    int[] firstArray = firstElements.resize(count);
    int[] deltaArray = deltas.resize(count);
    int groupCount = 0;
    Arrays.fill(newMasks, (byte) -1);
    for (int index = 0; index < count; index++) {
      int group = computeGroup(slices.getArray(), slices.getOffsets()[index]);
      if (newMasks[group] == 0) {
        deltaArray[index - groupCount] = elements[index] - previous[group];
      } else {
        newMasks[group] = 0;
        firstArray[groupCount++] = elements[index];
      }
      previous[group] = elements[index];
    }
    output.writeVarint(groupCount);
    PackedInts.encodeInts(firstArray, groupCount, output);
    PackedInts.encodeInts(deltaArray, count - groupCount, output);
  }

  /**
   * Fills the column at {@code columnOffset}. The first column of {@code slices} must be filled.
   */
  void decodeColumn(ByteReader input, ByteSlices slices, int columnOffset) {
    int count = slices.getCount();
    int expectedGroupCount = input.readSize();
    firstElements.readFrom(input, expectedGroupCount);
    deltas.readFrom(input, count - expectedGroupCount);
    // With a wrong group count the loop reads unspecified elements, and the check follows it.
    int[] firstArray = firstElements.resize(count);
    int[] deltaArray = deltas.resize(count);
    byte[] destination = slices.getArray();
    int[] offsets = slices.getOffsets();
    int groupCount = 0;
    Arrays.fill(newMasks, (byte) -1);
    for (int index = 0; index < count; index++) {
      int group = computeGroup(destination, offsets[index]);
      // A branch on whether the group is new would often be mispredicted.
      int newMask = newMasks[group];
      newMasks[group] = 0;
      previous[group] =
          (firstArray[groupCount] & newMask)
              | ((previous[group] + deltaArray[index - groupCount]) & ~newMask);
      groupCount -= newMask;
      ByteWriter.INT.set(destination, offsets[index] + columnOffset, previous[group]);
    }
    if (groupCount != expectedGroupCount) {
      throw new MalformedDataException(
          "expected " + expectedGroupCount + " groups, found " + groupCount);
    }
  }

  private static int computeGroup(byte[] array, int offset) {
    return (array[offset + 2] << Byte.SIZE | (array[offset + 3] & 0xFF)) & (MAX_GROUP_COUNT - 1);
  }
}
