package org.lossmeter.ledger.protocol;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.lossmeter.recording.SealedStream;

/** The first {@code entryCount} entries of a stream. The digest of no entries is 0. */
public record StreamPrefix(String name, long entryCount, long digest) {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /**
   * Returns the digest of a prefix extended by {@code entry}: an order-sensitive chain over each
   * entry's length and CRC32C. It detects accidents and is not cryptographic.
   */
  public static long extendDigest(long digest, ByteBuffer entry) {
    long lengthBits = (entry.remaining() + 1L) << Integer.SIZE;
    long checksumBits = Integer.toUnsignedLong(Fields.computeChecksum(entry));
    return Long.rotateLeft((digest ^ lengthBits ^ checksumBits) * ODD_MULTIPLIER, 29);
  }

  public SealedStream toSealedStream() {
    return new SealedStream(name, entryCount, HexFormat.of().toHexDigits(digest));
  }
}
