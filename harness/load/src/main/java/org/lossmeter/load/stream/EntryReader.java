package org.lossmeter.load.stream;

import java.nio.charset.StandardCharsets;

/** Reads the records of one entry. Malformed bytes cause an {@link IllegalArgumentException}. */
final class EntryReader {
  private final byte[] entry;
  private int offset;
  private long tag;

  EntryReader(byte[] entry) {
    this.entry = entry;
  }

  /** Moves to the next record, once the current one's fields are read. Returns false at the end. */
  boolean nextRecord() {
    if (offset == entry.length) {
      return false;
    }
    tag = readNumber();
    if (tag >>> RecordType.CODE_BITS > Integer.MAX_VALUE) {
      throw createFailure("client ID");
    }
    return true;
  }

  RecordType getType() {
    return RecordType.fromCode((int) (tag & ((1 << RecordType.CODE_BITS) - 1)));
  }

  int getClientId() {
    return (int) (tag >>> RecordType.CODE_BITS);
  }

  long readNumber() {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE - 1 && offset < entry.length; shift += 7) {
      byte next = entry[offset++];
      number |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return number;
      }
    }
    throw createFailure("number");
  }

  String readText() {
    long length = readNumber();
    if (length > entry.length - offset) {
      throw createFailure("text");
    }
    String text = new String(entry, offset, (int) length, StandardCharsets.UTF_8);
    offset += (int) length;
    return text;
  }

  private IllegalArgumentException createFailure(String field) {
    return new IllegalArgumentException(
        "malformed "
            + field
            + " before offset "
            + offset
            + " of a ledger entry of "
            + entry.length
            + " bytes");
  }
}
