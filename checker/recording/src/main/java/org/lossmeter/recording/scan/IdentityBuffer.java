package org.lossmeter.recording.scan;

import java.util.Arrays;

/**
 * One thread's recent identities, as small blocks of bits in one array. Rows that are read together
 * were mostly written together, so few blocks take most of them and stay in the CPU cache. Not
 * thread-safe.
 */
final class IdentityBuffer {
  private static final int BLOCK_SHIFT = 9;
  private static final int WORDS_PER_BLOCK = (1 << BLOCK_SHIFT) / Long.SIZE;

  /** Keeps a block's index within the low half of its key. */
  private static final long SEQUENCE_LIMIT = (long) Integer.MAX_VALUE << BLOCK_SHIFT;

  private static final long NO_KEY = -1;
  private static final int MAX_BLOCK_COUNT = 1 << 15;

  /** Few keys collide at this density, which keeps the probe loop's branch predictable. */
  private static final int SLOTS_PER_BLOCK = 8;

  /** Receives the members among 64 sequence numbers, of which {@code firstSequence} is bit 0. */
  interface WordConsumer {
    void acceptWord(int clientId, long firstSequence, long bits);
  }

  private long[] keysBySlot = {};
  private int[] blocksBySlot = {};
  private long[] keysByBlock = {};
  private long[] words = {};
  private int blockCount;

  IdentityBuffer() {
    reset(64);
  }

  /**
   * Returns false, without adding it, if the identity is a member, is too large or finds the buffer
   * full.
   */
  boolean tryAdd(int clientId, long sequence) {
    if (sequence >= SEQUENCE_LIMIT) {
      return false;
    }
    long key = ((long) clientId << Integer.SIZE) | (sequence >>> BLOCK_SHIFT);
    int slot = findSlot(key);
    if (keysBySlot[slot] == NO_KEY) {
      if (isFull()) {
        return false;
      }
      keysBySlot[slot] = key;
      keysByBlock[blockCount] = key;
      blocksBySlot[slot] = blockCount++;
    }
    int index =
        blocksBySlot[slot] * WORDS_PER_BLOCK
            + ((int) (sequence >>> PagedBitset.WORD_SHIFT) & (WORDS_PER_BLOCK - 1));
    long word = words[index];
    words[index] = word | (1L << sequence);
    return words[index] != word;
  }

  boolean isFull() {
    return blockCount == keysByBlock.length;
  }

  /**
   * Passes every member to {@code consumer} and removes it. A buffer that is full of sparse blocks
   * grows.
   */
  void drainTo(WordConsumer consumer) {
    int memberCount = 0;
    for (int index = 0; index < blockCount * WORDS_PER_BLOCK; index++) {
      if (words[index] != 0) {
        memberCount += Long.bitCount(words[index]);
        long key = keysByBlock[index / WORDS_PER_BLOCK];
        long blockStart = Integer.toUnsignedLong((int) key) << BLOCK_SHIFT;
        consumer.acceptWord(
            (int) (key >> Integer.SIZE),
            blockStart + (long) (index % WORDS_PER_BLOCK) * Long.SIZE,
            words[index]);
      }
    }
    boolean sparse = memberCount < (blockCount << BLOCK_SHIFT) / 2;
    reset(isFull() && sparse ? Math.min(2 * blockCount, MAX_BLOCK_COUNT) : keysByBlock.length);
  }

  private int findSlot(long key) {
    int mask = keysBySlot.length - 1;
    int slot = (int) ((key * PageTable.FIBONACCI_MULTIPLIER) >>> Long.numberOfLeadingZeros(mask));
    while (keysBySlot[slot] != key && keysBySlot[slot] != NO_KEY) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void reset(int blockCapacity) {
    if (blockCapacity > keysByBlock.length) {
      keysByBlock = new long[blockCapacity];
      words = new long[blockCapacity * WORDS_PER_BLOCK];
      keysBySlot = new long[blockCapacity * SLOTS_PER_BLOCK];
      blocksBySlot = new int[keysBySlot.length];
    }
    Arrays.fill(keysBySlot, NO_KEY);
    Arrays.fill(words, 0);
    blockCount = 0;
  }
}
