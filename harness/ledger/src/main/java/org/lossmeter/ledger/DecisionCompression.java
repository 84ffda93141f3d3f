package org.lossmeter.ledger;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Stores JSON decisions in zlib format, so that more rounds fit into the ledger. */
public final class DecisionCompression {
  private DecisionCompression() {}

  public static byte[] compressValue(byte[] value) {
    return readBytes(new DeflaterInputStream(new ByteArrayInputStream(value)));
  }

  /** Returns {@code value} itself unless it has the zlib header of the default level. */
  public static byte[] decompressValue(byte[] value) {
    boolean compressed = value.length > 2 && value[0] == 0x78 && value[1] == (byte) 0x9c;
    return compressed ? readBytes(new InflaterInputStream(new ByteArrayInputStream(value))) : value;
  }

  private static byte[] readBytes(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
