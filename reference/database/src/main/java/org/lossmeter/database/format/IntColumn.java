package org.lossmeter.database.format;

import java.util.Arrays;
import java.util.Objects;

/** A reusable list of integers that is encoded as {@link PackedInts}. Not thread-safe. */
public final class IntColumn {
  private int[] elements = new int[16];
  private int count;

  public int getCount() {
    return count;
  }

  public int getInt(int index) {
    return elements[Objects.checkIndex(index, count)];
  }

  public void addInt(int element) {
    int index = count;
    resize(index + 1)[index] = element;
  }

  /** Sets the count and returns the backing array. Added elements are unspecified. */
  public int[] resize(int newCount) {
    if (newCount > elements.length) {
      elements = Arrays.copyOf(elements, Math.max(newCount, count + count / 2));
    }
    count = newCount;
    return elements;
  }

  public void writeTo(ByteWriter output) {
    PackedInts.encodeInts(elements, count, output);
  }

  /** Replaces the content with {@code newCount} decoded elements. */
  public void readFrom(ByteReader input, int newCount) {
    PackedInts packed = new PackedInts(input, newCount);
    packed.unpackInts(resize(newCount), newCount);
  }
}
