package org.lossmeter.database.format;

import org.lossmeter.common.Words;

/**
 * A columnar encoding of byte strings that omits the bits common to them.
 *
 * <p>The encoding is the lengths, a format (the prefix size and flags), the suffixes and the
 * prefixes. The string count is omitted.
 *
 * <p>With a {@link CounterDictionary} there is no format, and the prefixes are its codes as {@link
 * PackedInts}.
 *
 * <p>Otherwise, if all strings are short, the prefix is the bytes with which all begin. It is
 * stored once, and the bytes of the suffixes are {@link PackedInts}.
 *
 * <p>Otherwise the suffixes are unchanged, and the prefix is up to {@link #MAX_PREFIX_BYTES} of
 * columns. A column is the 4-byte big-endian integer at one offset of every string, stored as the
 * smaller of {@link PackedInts} and {@link GroupedDeltas}. The prefix ends before the first column
 * that needs all 32 bits. Not thread-safe.
 */
public final class SliceCodec {
  private static final int MAX_PREFIX_BYTES = 32;
  private static final int MAX_SHORT_STRING_BYTES = 15;
  private static final int PREFIX_SIZE_MASK = 63;
  private static final int SHORT_STRINGS_FLAG = 64;

  /** Shifted left by the index of each column that is stored as {@link GroupedDeltas}. */
  private static final int GROUPED_COLUMN_FLAG = 128;

  private final IntColumn column = new IntColumn();
  private final GroupedDeltas groupedDeltas = new GroupedDeltas();
  private final ByteWriter encodedColumns = new ByteWriter();
  private final ByteWriter packedColumn = new ByteWriter();
  private final ByteWriter groupedColumn = new ByteWriter();
  private final ByteWriter shortSuffixes = new ByteWriter();

  public void encodeSlices(ByteSlices slices, ByteWriter output) {
    encodeSlices(slices, CounterDictionary.EMPTY, output);
  }

  /** {@code dictionary} must be empty or have a code for each of {@code slices}. */
  public void encodeSlices(ByteSlices slices, CounterDictionary dictionary, ByteWriter output) {
    int count = slices.getCount();
    int[] offsets = slices.getOffsets();
    int[] lengths = column.resize(count);
    int minLength = slices.getByteCount();
    int maxLength = 0;
    for (int index = 0; index < count; index++) {
      lengths[index] = offsets[index + 1] - offsets[index];
      minLength = Math.min(minLength, lengths[index]);
      maxLength = Math.max(maxLength, lengths[index]);
    }
    column.writeTo(output);
    if (!dictionary.isEmpty()) {
      gatherSuffixes(slices, CounterDictionary.PREFIX_BYTES, output);
      dictionary.computeCodes(slices, column.resize(count));
      column.writeTo(output);
    } else if (maxLength <= MAX_SHORT_STRING_BYTES
        && slices.getByteCount() <= PackedInts.MAX_COUNT) {
      encodeShortStrings(slices, countCommonBytes(slices, minLength), output);
    } else {
      encodeColumns(slices, Math.min(MAX_PREFIX_BYTES, minLength), output);
    }
  }

  public void decodeSlices(ByteReader input, int count, ByteSlices slices) {
    decodeSlices(input, count, CounterDictionary.EMPTY, slices);
  }

  /**
   * Replaces the content of {@code slices} with the next {@code count} strings of the input, which
   * were encoded with {@code dictionary}.
   */
  public void decodeSlices(
      ByteReader input, int count, CounterDictionary dictionary, ByteSlices slices) {
    PackedInts lengths = new PackedInts(input, count);
    int format = dictionary.isEmpty() ? input.readSize() : CounterDictionary.PREFIX_BYTES;
    int prefixBytes = format & PREFIX_SIZE_MASK;
    boolean shortStrings = (format & SHORT_STRINGS_FLAG) != 0;
    if (prefixBytes > Math.min(MAX_PREFIX_BYTES, lengths.getMinimum())
        || (!shortStrings && prefixBytes % Integer.BYTES != 0)) {
      throw new MalformedDataException(
          "prefix of " + prefixBytes + " bytes is invalid for strings of " + lengths.getMinimum());
    }
    long totalBytes = lengths.unpackTotals(slices.resetOffsets(count), count);
    int suffixBytes = (int) Math.min(totalBytes - (long) count * prefixBytes, Integer.MAX_VALUE);
    ByteReader suffixes =
        shortStrings ? unpackSuffixes(input, suffixBytes) : input.readPaddedSlice(suffixBytes);
    slices.reserveSlices(count);
    if (prefixBytes == 0) {
      System.arraycopy(
          suffixes.getArray(), suffixes.getOffset(), slices.getArray(), 0, suffixes.getRemaining());
    } else {
      scatterSuffixes(suffixes.getArray(), suffixes.getOffset(), slices, prefixBytes);
    }
    if (shortStrings) {
      scatterPrefix(input.readSlice(prefixBytes), slices);
      return;
    }
    if (!dictionary.isEmpty()) {
      column.readFrom(input, count);
      dictionary.fillPrefixes(column.resize(count), slices);
      return;
    }
    for (int columnOffset = 0; columnOffset < prefixBytes; columnOffset += Integer.BYTES) {
      if ((format & computeGroupedFlag(columnOffset)) != 0) {
        groupedDeltas.decodeColumn(input, slices, columnOffset);
      } else {
        new PackedInts(input, count).unpackInto(slices, columnOffset);
      }
    }
  }

  private void encodeColumns(ByteSlices slices, int maxPrefixBytes, ByteWriter output) {
    int count = slices.getCount();
    int[] elements = column.resize(count);
    encodedColumns.clear();
    int flags = 0;
    int prefixBytes = 0;
    for (; prefixBytes + Integer.BYTES <= maxPrefixBytes; prefixBytes += Integer.BYTES) {
      gatherColumn(slices, prefixBytes, elements);
      packedColumn.clear();
      int bitWidth = PackedInts.encodeInts(elements, count, packedColumn);
      if (bitWidth == Integer.SIZE) {
        break;
      }
      ByteWriter smallest = packedColumn;
      if (prefixBytes > 0 && bitWidth > Byte.SIZE) {
        groupedColumn.clear();
        groupedDeltas.encodeColumn(slices, elements, groupedColumn);
        if (groupedColumn.getLength() < packedColumn.getLength()) {
          smallest = groupedColumn;
          flags |= computeGroupedFlag(prefixBytes);
        }
      }
      encodedColumns.writeBytes(smallest.getArray(), 0, smallest.getLength());
    }
    output.writeVarint(flags | prefixBytes);
    gatherSuffixes(slices, prefixBytes, output);
    output.writeBytes(encodedColumns.getArray(), 0, encodedColumns.getLength());
  }

  private void encodeShortStrings(ByteSlices slices, int prefixBytes, ByteWriter output) {
    shortSuffixes.clear();
    gatherSuffixes(slices, prefixBytes, shortSuffixes);
    byte[] bytes = shortSuffixes.getArray();
    int[] elements = column.resize(shortSuffixes.getLength());
    for (int index = 0, count = column.getCount(); index < count; index++) {
      elements[index] = Byte.toUnsignedInt(bytes[index]);
    }
    output.writeVarint(SHORT_STRINGS_FLAG | prefixBytes);
    column.writeTo(output);
    output.writeBytes(slices.getArray(), 0, prefixBytes);
  }

  private ByteReader unpackSuffixes(ByteReader input, int byteCount) {
    PackedInts packed = new PackedInts(input, byteCount);
    shortSuffixes.clear();
    shortSuffixes.reserveBytes(byteCount);
    packed.unpackBytes(shortSuffixes.getArray(), byteCount);
    return shortSuffixes.asReader();
  }

  private static int computeGroupedFlag(int columnOffset) {
    return GROUPED_COLUMN_FLAG << (columnOffset / Integer.BYTES);
  }

  /** Returns the length of the longest prefix that all of {@code slices} share. */
  private static int countCommonBytes(ByteSlices slices, int minLength) {
    byte[] array = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int offset = 0; offset < minLength; offset++) {
      for (int index = 1, count = slices.getCount(); index < count; index++) {
        if (array[offsets[index] + offset] != array[offset]) {
          return offset;
        }
      }
    }
    return minLength;
  }

  private static void scatterPrefix(ByteReader prefix, ByteSlices slices) {
    byte[] destination = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int offset = 0; offset < prefix.getRemaining(); offset++) {
      byte value = prefix.getArray()[prefix.getOffset() + offset];
      for (int index = 0, count = slices.getCount(); index < count; index++) {
        destination[offsets[index] + offset] = value;
      }
    }
  }

  private static void gatherColumn(ByteSlices slices, int columnOffset, int[] column) {
    byte[] array = slices.getArray();
    int[] offsets = slices.getOffsets();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      column[index] = (int) ByteWriter.INT.get(array, offsets[index] + columnOffset);
    }
  }

  private static void gatherSuffixes(ByteSlices slices, int prefixBytes, ByteWriter output) {
    byte[] source = slices.getArray();
    int[] offsets = slices.getOffsets();
    int offset = output.reserveBytes(slices.getByteCount() - slices.getCount() * prefixBytes);
    byte[] destination = output.getArray();
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int start = offsets[index] + prefixBytes;
      int length = offsets[index + 1] - start;
      Words.copyWithOverrun(source, start, destination, offset, length);
      offset += length;
    }
  }

  /**
   * Each copy may overrun into the following strings, so this must precede storing the prefixes.
   */
  private static void scatterSuffixes(
      byte[] source, int startOffset, ByteSlices slices, int prefixBytes) {
    byte[] destination = slices.getArray();
    int[] offsets = slices.getOffsets();
    int offset = startOffset;
    for (int index = 0, count = slices.getCount(); index < count; index++) {
      int start = offsets[index] + prefixBytes;
      int length = offsets[index + 1] - start;
      Words.copyWithOverrun(source, offset, destination, start, length);
      offset += length;
    }
  }
}
