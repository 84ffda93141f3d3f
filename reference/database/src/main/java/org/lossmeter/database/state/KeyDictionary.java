package org.lossmeter.database.state;

import java.util.Arrays;
import org.lossmeter.common.Words;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.IntColumn;

/**
 * Numbers keys from 0 in order of first use. A lookup takes an array range and allocates nothing,
 * which a general-purpose map cannot offer. Not thread-safe.
 */
final class KeyDictionary {
  static final int ABSENT = -1;

  private static final int MAX_INLINE_KEY_BYTES = 7;
  private static final int LONGS_PER_SLOT = 2;
  private static final long FIBONACCI_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Every key as a length-prefixed field, in ID order. */
  private final ByteWriter fields = new ByteWriter();

  private final IntColumn fieldOffsets = new IntColumn();

  /** Open addressing with linear probing. A slot is a key's tag and its ID; an empty one is 0. */
  private long[] slots = new long[16 * LONGS_PER_SLOT];

  private long[] batchTags = new long[0];
  private int[] batchKeyIds = new int[0];

  /** Creates a dictionary of the first {@code keyCount} keys of a {@link #viewKeys} result. */
  static KeyDictionary decodeKeys(ByteReader encodedKeys, int keyCount) {
    return new KeyDictionary().withKeys(encodedKeys, keyCount);
  }

  /** Like {@link #decodeKeys}, but extends and returns this dictionary if its keys come first. */
  KeyDictionary withKeys(ByteReader encodedKeys, int keyCount) {
    ByteReader input = encodedKeys.duplicate();
    if (getKeyCount() > keyCount
        || getEncodedBytes() > input.getRemaining()
        || !input.readSlice(getEncodedBytes()).asByteBuffer().equals(fields.asByteBuffer())) {
      return decodeKeys(encodedKeys, keyCount);
    }
    byte[] array = input.getArray();
    for (int keyId = getKeyCount(); keyId < keyCount; keyId++) {
      int length = input.readSize();
      int offset = input.skipBytes(length);
      internKey(computeTag(array, offset, length), array, offset, length);
    }
    return this;
  }

  /**
   * Returns the keys from {@code startId} to before {@code endId} as length-prefixed fields. Their
   * bytes never change, so another thread may read them.
   */
  ByteReader viewKeys(int startId, int endId) {
    return new ByteReader(fields.getArray(), findFieldOffset(startId), findFieldOffset(endId));
  }

  ByteReader viewKeys() {
    return viewKeys(0, getKeyCount());
  }

  private int findFieldOffset(int keyId) {
    return keyId == getKeyCount() ? fields.getLength() : fieldOffsets.getInt(keyId);
  }

  int getKeyCount() {
    return fieldOffsets.getCount();
  }

  int getEncodedBytes() {
    return fields.getLength();
  }

  byte[] getKey(int keyId) {
    return openField(keyId).readField();
  }

  /** Returns the key's ID, or {@link #ABSENT}. */
  int findKey(byte[] key, int offset, int length) {
    int slot = findSlot(computeTag(key, offset, length), key, offset, length);
    return slots[slot] == 0 ? ABSENT : (int) slots[slot + 1];
  }

  /**
   * Returns an array that starts with the IDs of {@code keys}, valid until the next call. A new key
   * gets the next ID.
   */
  int[] internKeys(ByteSlices keys) {
    if (keys.getCount() > batchTags.length) {
      batchTags = new long[2 * keys.getCount()];
      batchKeyIds = new int[batchTags.length];
    }
    computeTags(keys);
    probeHomeSlots(keys.getCount());
    internUnresolvedKeys(keys);
    return batchKeyIds;
  }

  private void computeTags(ByteSlices keys) {
    for (int index = 0; index < keys.getCount(); index++) {
      batchTags[index] = computeTag(keys.getArray(), keys.getOffset(index), keys.getLength(index));
    }
  }

  /** No branch depends on a slot's content, so the cache misses of many keys overlap. */
  private void probeHomeSlots(int count) {
    for (int index = 0; index < count; index++) {
      int slot = computeHomeSlot(batchTags[index]);
      long difference = slots[slot] ^ batchTags[index];
      long absentIfDifferent = (difference | -difference) >> (Long.SIZE - 1);
      batchKeyIds[index] = (int) (slots[slot + 1] | absentIfDifferent);
    }
  }

  private void internUnresolvedKeys(ByteSlices keys) {
    for (int index = 0; index < keys.getCount(); index++) {
      if (batchKeyIds[index] == ABSENT || batchTags[index] < 0) {
        batchKeyIds[index] =
            internKey(
                batchTags[index], keys.getArray(), keys.getOffset(index), keys.getLength(index));
      }
    }
  }

  private int internKey(long tag, byte[] key, int offset, int length) {
    int slot = findSlot(tag, key, offset, length);
    if (slots[slot] != 0) {
      return (int) slots[slot + 1];
    }
    int keyId = getKeyCount();
    slots[slot] = tag;
    slots[slot + 1] = keyId;
    fieldOffsets.addInt(fields.getLength());
    fields.writeField(key, offset, length);
    if (2 * getKeyCount() > slots.length / LONGS_PER_SLOT) {
      doubleCapacity();
    }
    return keyId;
  }

  private void doubleCapacity() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += LONGS_PER_SLOT) {
      if (oldSlots[oldSlot] != 0) {
        int slot = computeHomeSlot(oldSlots[oldSlot]);
        while (slots[slot] != 0) {
          slot = computeNextSlot(slot);
        }
        System.arraycopy(oldSlots, oldSlot, slots, slot, LONGS_PER_SLOT);
      }
    }
  }

  /**
   * A short key's tag is positive and unique: its bytes, followed by a 1 bit. A longer key's tag is
   * a negative hash.
   */
  private static long computeTag(byte[] key, int offset, int length) {
    if (length <= MAX_INLINE_KEY_BYTES) {
      long endBit = 1L << (Byte.SIZE * length);
      return (Words.getWord(key, offset) & (endBit - 1)) | endBit;
    }
    long hash = length;
    for (int index = offset; index < offset + length; index++) {
      hash = (hash + key[index]) * FIBONACCI_MULTIPLIER;
    }
    return hash | Long.MIN_VALUE;
  }

  private int computeHomeSlot(long tag) {
    long hash = tag * FIBONACCI_MULTIPLIER;
    hash = (hash ^ (hash >>> Integer.SIZE)) * FIBONACCI_MULTIPLIER;
    return (int) (hash >>> Integer.SIZE) & (slots.length - LONGS_PER_SLOT);
  }

  private int computeNextSlot(int slot) {
    return (slot + LONGS_PER_SLOT) & (slots.length - 1);
  }

  private int findSlot(long tag, byte[] key, int offset, int length) {
    int slot = computeHomeSlot(tag);
    while (slots[slot] != 0
        && (slots[slot] != tag
            || (tag < 0 && !isKeyEqual((int) slots[slot + 1], key, offset, length)))) {
      slot = computeNextSlot(slot);
    }
    return slot;
  }

  private boolean isKeyEqual(int keyId, byte[] key, int offset, int length) {
    ByteReader field = openField(keyId);
    return field.readSize() == length
        && Arrays.equals(
            field.getArray(),
            field.getOffset(),
            field.getOffset() + length,
            key,
            offset,
            offset + length);
  }

  private ByteReader openField(int keyId) {
    return new ByteReader(fields.getArray(), fieldOffsets.getInt(keyId), fields.getLength());
  }
}
