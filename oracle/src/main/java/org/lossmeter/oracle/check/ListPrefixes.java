package org.lossmeter.oracle.check;

import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The part of each list that a dump has read, by key index. Lists only grow or lose a suffix, so a
 * list that has a prefix's last value at the same index has the whole prefix. Threads may append to
 * different keys.
 */
final class ListPrefixes {
  private final long[] lengths;
  private final int[] lastChecksums;

  ListPrefixes() {
    this(new long[0], new int[0]);
  }

  private ListPrefixes(long[] lengths, int[] lastChecksums) {
    this.lengths = lengths;
    this.lastChecksums = lastChecksums;
  }

  ListPrefixes copyWithKeyCount(int keyCount) {
    return new ListPrefixes(
        Arrays.copyOf(lengths, keyCount), Arrays.copyOf(lastChecksums, keyCount));
  }

  long getLength(int keyIndex) {
    return lengths[keyIndex];
  }

  long countRows() {
    return Arrays.stream(lengths).sum();
  }

  /** Returns whether no prefix is longer than its list. A list beyond the array is empty. */
  boolean fitsInto(long[] listLengths) {
    for (int keyIndex = 0; keyIndex < lengths.length; keyIndex++) {
      if (lengths[keyIndex] > (keyIndex < listLengths.length ? listLengths[keyIndex] : 0)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Appends the list's {@code values} from {@code startIndex}. Unless the prefix is empty, the
   * first must repeat its last value. Returns false if it does not.
   */
  boolean tryAppend(int keyIndex, long startIndex, List<byte[]> values) {
    long length = lengths[keyIndex];
    if (values.isEmpty()
        || startIndex != Math.max(0, length - 1)
        || (length > 0 && computeChecksum(values.get(0)) != lastChecksums[keyIndex])) {
      return false;
    }
    lengths[keyIndex] = startIndex + values.size();
    lastChecksums[keyIndex] = computeChecksum(values.get(values.size() - 1));
    return true;
  }

  private static int computeChecksum(byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return (int) checksum.getValue();
  }
}
