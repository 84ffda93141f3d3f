package org.lossmeter.oracle.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Checks rows against the probe value format in docs/formats.md. Thread-safe. */
final class ProbeChecker {
  private final byte[] attemptId;

  ProbeChecker(String attemptId) {
    this.attemptId = attemptId.getBytes(UTF_8);
  }

  void addValidProbe(IdentityBitmap identities, byte[] key, byte[] value) {
    if (value.length < 16) {
      return;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(attemptId);
    checksum.update(value, 0, 12);
    checksum.update(key);
    checksum.update(value, 16, value.length - 16);
    ByteBuffer fields = ByteBuffer.wrap(value);
    if ((int) checksum.getValue() == fields.getInt(12)) {
      identities.addIdentity(fields.getInt(0), fields.getLong(4));
    }
  }
}
