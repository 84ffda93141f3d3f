package org.lossmeter.agent.process;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds literal texts in what was appended to log files since the last scan. Thread-safe. */
public final class LogTextScanner {
  /** Of a larger increase, only the end is read. */
  private static final int MAX_SCAN_BYTES = 1 << 20;

  private final List<String> texts;
  private final Map<Path, Long> offsetByFile = new HashMap<>();

  public LogTextScanner(Collection<String> texts) {
    this.texts = texts.stream().sorted().toList();
  }

  /** Returns the texts in the new complete lines of {@code file}; none if it cannot be read. */
  public synchronized List<String> findNewTexts(Path file) {
    long size = texts.isEmpty() ? 0 : file.toFile().length();
    long offset = Math.max(offsetByFile.getOrDefault(file, 0L), size - MAX_SCAN_BYTES);
    if (size <= offset) {
      return List.of();
    }
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      String appended = new String(input.readNBytes(MAX_SCAN_BYTES), StandardCharsets.ISO_8859_1);
      String lines = appended.substring(0, appended.lastIndexOf('\n') + 1);
      offsetByFile.put(file, offset + lines.length());
      return texts.stream().filter(lines::contains).toList();
    } catch (IOException e) {
      return List.of();
    }
  }
}
