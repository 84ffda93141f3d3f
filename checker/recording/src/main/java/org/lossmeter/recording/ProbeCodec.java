package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Encodes and checks the header of a probe value.
 *
 * <p>A value is the client ID (4 bytes), the sequence number (8 bytes) and a checksum (4 bytes),
 * all big-endian, followed by the payload. The checksum is the CRC32C of the attempt ID (UTF-8),
 * the 12 identity bytes, the key and the payload, in that order.
 *
 * <p>Thread-safe. Allocates nothing once compiled by the optimizing JIT.
 */
public final class ProbeCodec {
  public static final int HEADER_BYTES = 16;

  /** Keys with this prefix belong to the harness and hold no probes. */
  public static final String RESERVED_KEY_PREFIX = "lossmeter:";

  static final int IDENTITY_BYTES = 12;

  private static final int SEQUENCE_OFFSET = 4;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] attemptId;

  public ProbeCodec(String attemptId) {
    this.attemptId = attemptId.getBytes(UTF_8);
  }

  /**
   * Writes the header into a value that already holds its payload. {@code valueLength} includes the
   * header.
   */
  public void encodeHeader(
      int clientId,
      long sequence,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength) {
    INT.set(value, valueOffset, clientId);
    LONG.set(value, valueOffset + SEQUENCE_OFFSET, sequence);
    INT.set(
        value,
        valueOffset + IDENTITY_BYTES,
        computeChecksum(key, keyOffset, keyLength, value, valueOffset, valueLength));
  }

  /**
   * Returns whether the value has a complete header whose checksum matches this attempt and key.
   */
  public boolean isValid(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    return valueLength >= HEADER_BYTES
        && (int) INT.get(value, valueOffset + IDENTITY_BYTES)
            == computeChecksum(key, keyOffset, keyLength, value, valueOffset, valueLength);
  }

  public static int readClientId(byte[] value, int valueOffset) {
    return (int) INT.get(value, valueOffset);
  }

  public static long readSequence(byte[] value, int valueOffset) {
    return (long) LONG.get(value, valueOffset + SEQUENCE_OFFSET);
  }

  private int computeChecksum(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    // Escape analysis keeps a local in a register. As a field it caused false sharing between
    // threads once the garbage collector had compacted their codecs.
    CRC32C crc = new CRC32C();
    crc.update(attemptId, 0, attemptId.length);
    crc.update(value, valueOffset, IDENTITY_BYTES);
    crc.update(key, keyOffset, keyLength);
    crc.update(value, valueOffset + HEADER_BYTES, valueLength - HEADER_BYTES);
    return (int) crc.getValue();
  }
}
