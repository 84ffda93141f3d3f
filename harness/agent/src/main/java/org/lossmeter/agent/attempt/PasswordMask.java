package org.lossmeter.agent.attempt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Overwrites {@code passwords} in the logs of users' programs. Every byte keeps its offset, because
 * a program may still append to its log.
 */
record PasswordMask(List<String> passwords) {
  private static final int BLOCK_BYTES = 1 << 20;

  /** Returns up to {@code length} masked bytes, also of a password that crosses either end. */
  byte[] readRange(Path file, long offset, int length) throws IOException {
    int overlap = computeMaxLength();
    int prefixLength = (int) Math.min(offset, overlap);
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      byte[] bytes = readBytes(input, offset - prefixLength, prefixLength + length + overlap);
      return Arrays.copyOfRange(
          maskBytes(bytes),
          Math.min(prefixLength, bytes.length),
          Math.min(prefixLength + length, bytes.length));
    }
  }

  void maskFile(Path file) throws IOException {
    int overlap = computeMaxLength();
    if (overlap == 0) {
      return;
    }
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      for (long offset = 0, end = output.length(); offset < end; offset += BLOCK_BYTES) {
        byte[] bytes = readBytes(output, offset, BLOCK_BYTES + overlap);
        byte[] masked = maskBytes(bytes);
        if (!Arrays.equals(bytes, masked)) {
          output.seek(offset);
          output.write(masked);
        }
      }
    }
  }

  private int computeMaxLength() {
    return passwords.stream().mapToInt(password -> password.getBytes(UTF_8).length).max().orElse(0);
  }

  private byte[] maskBytes(byte[] bytes) {
    // This character set maps each byte to one character.
    String text = new String(bytes, ISO_8859_1);
    for (String password : passwords) {
      String pattern = new String(password.getBytes(UTF_8), ISO_8859_1);
      text = text.replace(pattern, "*".repeat(pattern.length()));
    }
    return text.getBytes(ISO_8859_1);
  }

  private static byte[] readBytes(RandomAccessFile file, long offset, int maxLength)
      throws IOException {
    byte[] bytes = new byte[(int) Math.max(0, Math.min(maxLength, file.length() - offset))];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }
}
