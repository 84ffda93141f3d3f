package org.lossmeter.recording;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.lossmeter.common.Words;

/**
 * Verifies probes whose key and payload have at most 8 bytes each, with one fixed-length CRC32C
 * call per row. Not thread-safe.
 *
 * <p>Each row is copied into a message: the bytes that {@link ProbeCodec} checksums, the complement
 * of the stored checksum, and zeros. The CRC register is 0 after that complement exactly if the
 * checksum matches, and zeros do not change whether it is 0. XORing the attempt ID's checksum into
 * the first 4 bytes has the effect of prepending the attempt ID.
 */
final class ShortProbeVerifier {
  private static final int MAX_FIELD_BYTES = Long.BYTES;
  private static final int MESSAGE_BYTES = ProbeCodec.HEADER_BYTES + 2 * MAX_FIELD_BYTES;

  /** The messages of one chunk fit the first-level cache. */
  private static final int CHUNK_ROWS = 256;

  private final long attemptIdChecksum;

  /** Writing a message may overrun into the next one. */
  private final byte[] messages = new byte[(CHUNK_ROWS + 1) * MESSAGE_BYTES];

  ShortProbeVerifier(String attemptId) {
    CRC32C crc = new CRC32C();
    crc.update(attemptId.getBytes(StandardCharsets.UTF_8));
    attemptIdChecksum = crc.getValue();
  }

  /** Returns whether every row is a short probe that {@link ProbeCodec#isValid} would accept. */
  boolean verifyRows(RowBatch rows) {
    boolean valid = hasOnlyShortRows(rows);
    for (int firstRow = 0; valid && firstRow < rows.rowCount; firstRow += CHUNK_ROWS) {
      int rowCount = Math.min(CHUNK_ROWS, rows.rowCount - firstRow);
      writeMessages(rows, firstRow, rowCount);
      valid = verifyMessages(rowCount);
    }
    return valid;
  }

  private static boolean hasOnlyShortRows(RowBatch rows) {
    int signBits = 0;
    for (int row = 0; row < rows.rowCount; row++) {
      int keyIndex = rows.keyIndexes[row];
      int keyLength = rows.keyOffsets[keyIndex + 1] - rows.keyOffsets[keyIndex];
      int payloadLength =
          rows.valueOffsets[row + 1] - rows.valueOffsets[row] - ProbeCodec.HEADER_BYTES;
      signBits |= (MAX_FIELD_BYTES - keyLength) | payloadLength | (MAX_FIELD_BYTES - payloadLength);
    }
    return signBits >= 0;
  }

  private void writeMessages(RowBatch rows, int firstRow, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      writeMessage(rows, firstRow + index, messages, index * MESSAGE_BYTES);
    }
  }

  private void writeMessage(RowBatch rows, int row, byte[] destination, int start) {
    int valueOffset = rows.valueOffsets[row];
    int payloadOffset = valueOffset + ProbeCodec.HEADER_BYTES;
    int keyOffset = rows.keyOffsets[rows.keyIndexes[row]];
    long firstWord = Words.getWord(rows.values, valueOffset);
    long secondWord = Words.getWord(rows.values, valueOffset + Long.BYTES);
    long payload = Words.getWord(rows.values, payloadOffset);
    long key = Words.getWord(rows.keys, keyOffset);
    int storedChecksum = (int) Long.reverseBytes(secondWord);
    int keyStart = start + ProbeCodec.IDENTITY_BYTES;
    int payloadStart = keyStart + rows.keyOffsets[rows.keyIndexes[row] + 1] - keyOffset;
    int checksumStart = payloadStart + rows.valueOffsets[row + 1] - payloadOffset;
    // Each store overwrites the excess bytes of the previous one.
    Words.setWord(destination, start, firstWord ^ attemptIdChecksum);
    Words.setWord(destination, start + Long.BYTES, secondWord);
    Words.setWord(destination, start + 2 * Long.BYTES, 0);
    Words.setWord(destination, start + 3 * Long.BYTES, 0);
    Words.setWord(destination, keyStart, key);
    Words.setWord(destination, payloadStart, payload);
    Words.setWord(destination, checksumStart, Integer.toUnsignedLong(~storedChecksum));
  }

  private boolean verifyMessages(int rowCount) {
    int registerBits = 0;
    for (int index = 0; index < rowCount; index++) {
      CRC32C crc = new CRC32C();
      crc.update(messages, index * MESSAGE_BYTES, MESSAGE_BYTES);
      registerBits |= ~(int) crc.getValue();
    }
    return registerBits == 0;
  }
}
