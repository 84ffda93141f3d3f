package org.lossmeter.recording;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.lossmeter.common.Words;

/**
 * Verifies probes whose key and payload have at most 8 bytes each, with one CRC32C call per chunk
 * of rows. Not thread-safe.
 *
 * <p>Each row is copied into a message: the bytes that {@link ProbeCodec} checksums, and the
 * complement of the stored checksum. XORing the attempt ID's CRC register into the first 4 bytes
 * has the effect of prepending the attempt ID. A register of 0 is then 0 again after the message
 * exactly if the checksum matches, so the messages can be concatenated. One invalid row always
 * leaves another value. Several cancel out as rarely as a corrupt row matches its checksum.
 */
final class ShortProbeVerifier {
  private static final int MAX_FIELD_BYTES = Long.BYTES;
  private static final int MAX_MESSAGE_BYTES = ProbeCodec.HEADER_BYTES + 2 * MAX_FIELD_BYTES;

  /** The messages of one chunk fit the first-level cache. */
  private static final int CHUNK_ROWS = 256;

  /** The highest byte of the sequence number, in a value's first little-endian word. */
  private static final long HIGH_SEQUENCE_BITS = 0xFFL << Integer.SIZE;

  private final long attemptIdRegister;

  /** Begins with 4 bytes that clear the initial register. Writing a message may overrun its end. */
  private final byte[] messages = new byte[(CHUNK_ROWS + 1) * MAX_MESSAGE_BYTES];

  ShortProbeVerifier(String attemptId) {
    CRC32C crc = new CRC32C();
    crc.update(attemptId.getBytes(StandardCharsets.UTF_8));
    attemptIdRegister = getRegister(crc);
    Words.setWord(messages, 0, -1);
  }

  /**
   * Returns whether every row is a short probe that {@link ProbeCodec#isValid} would accept, with a
   * sequence number from 0 to below 2^56.
   */
  boolean verifyRows(RowBatch rows) {
    boolean valid = true;
    for (int firstRow = 0; valid && firstRow < rows.rowCount; firstRow += CHUNK_ROWS) {
      valid = verifyChunk(rows, firstRow, Math.min(firstRow + CHUNK_ROWS, rows.rowCount));
    }
    return valid;
  }

  private boolean verifyChunk(RowBatch rows, int firstRow, int endRow) {
    // The compiler would reload each field after every store through a VarHandle.
    byte[] messages = this.messages;
    byte[] keys = rows.keys;
    byte[] values = rows.values;
    int[] keyIndexes = rows.keyIndexes;
    int[] keyOffsets = rows.keyOffsets;
    int[] valueOffsets = rows.valueOffsets;
    int end = Integer.BYTES;
    for (int row = firstRow; row < endRow; row++) {
      int keyOffset = keyOffsets[keyIndexes[row]];
      int keyLength = keyOffsets[keyIndexes[row] + 1] - keyOffset;
      int valueOffset = valueOffsets[row];
      int payloadLength = valueOffsets[row + 1] - valueOffset - ProbeCodec.HEADER_BYTES;
      long firstWord = Words.getWord(values, valueOffset);
      if (((MAX_FIELD_BYTES - keyLength) | payloadLength | (MAX_FIELD_BYTES - payloadLength)) < 0
          || (firstWord & HIGH_SEQUENCE_BITS) != 0) {
        return false;
      }
      long secondWord = Words.getWord(values, valueOffset + Long.BYTES);
      // Each store overwrites the excess bytes of the previous one.
      Words.setWord(messages, end, firstWord ^ attemptIdRegister);
      Words.setWord(messages, end + Long.BYTES, secondWord);
      end += ProbeCodec.IDENTITY_BYTES;
      Words.setWord(messages, end, Words.getWord(keys, keyOffset));
      end += keyLength;
      Words.setWord(messages, end, Words.getWord(values, valueOffset + ProbeCodec.HEADER_BYTES));
      end += payloadLength;
      Words.setWord(messages, end, ~Long.reverseBytes(secondWord));
      end += Integer.BYTES;
    }
    CRC32C crc = new CRC32C();
    crc.update(messages, 0, end);
    return getRegister(crc) == 0;
  }

  private static long getRegister(CRC32C crc) {
    return Integer.toUnsignedLong(~(int) crc.getValue());
  }
}
