package org.lossmeter.recording;

import java.util.Comparator;

/**
 * A row whose checksum does not match. Its identity is only what the bytes claim, and is 0 and 0 if
 * the value is shorter than a header.
 *
 * @param keyHex the key's first {@value #MAX_KEY_BYTES} bytes, in hexadecimal
 */
public record CorruptRow(int clientId, long sequence, String keyHex)
    implements Comparable<CorruptRow> {
  public static final int MAX_KEY_BYTES = 64;

  private static final Comparator<CorruptRow> ORDER =
      Comparator.comparingInt(CorruptRow::clientId)
          .thenComparingLong(CorruptRow::sequence)
          .thenComparing(CorruptRow::keyHex);

  @Override
  public int compareTo(CorruptRow other) {
    return ORDER.compare(this, other);
  }
}
