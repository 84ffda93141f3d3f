package org.lossmeter.agent.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the crashes of a server in the output of the supervisor that outlives it. Thread-safe. */
final class SupervisorLog {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final Logger LOGGER = LoggerFactory.getLogger(SupervisorLog.class);

  private final Path file;
  private final Pattern crashPattern;
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private long offset;
  private long crashCount;

  /** Ignores what {@code file} already holds. */
  SupervisorLog(Path file, Pattern crashPattern) {
    this.file = file;
    this.crashPattern = crashPattern;
    offset = file.toFile().length();
  }

  /** Reads the new complete lines. The next call repeats a failed read. */
  synchronized void readNewLines() {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      int length;
      do {
        input.seek(offset);
        length = Math.max(0, input.read(chunk));
        String text = new String(chunk, 0, length, ISO_8859_1);
        int end = text.lastIndexOf('\n') + 1;
        crashCount += crashPattern.matcher(text).region(0, end).results().count();
        offset += end == 0 && length == CHUNK_BYTES ? length : end;
      } while (length == CHUNK_BYTES);
    } catch (IOException e) {
      LOGGER.warn("cannot read {}: {}", file, e.toString());
    }
  }

  synchronized long getCrashCount() {
    return crashCount;
  }
}
