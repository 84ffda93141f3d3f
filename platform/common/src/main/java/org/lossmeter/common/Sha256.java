package org.lossmeter.common;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 digests in the hexadecimal form that {@code sha256sum} prints. */
public final class Sha256 {
  private Sha256() {}

  public static String computeHex(byte[] content) {
    return HexFormat.of().formatHex(createDigest().digest(content));
  }

  public static String computeHex(Path file) throws IOException {
    return computeHex(output -> Files.copy(file, output));
  }

  public static String computeHex(StreamedContent content) throws IOException {
    MessageDigest digest = createDigest();
    content.writeTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return HexFormat.of().formatHex(digest.digest());
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java runtime does not provide SHA-256", e);
    }
  }
}
