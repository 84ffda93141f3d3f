package org.lossmeter.agent.process;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Extracts the cause of an exit from a process's log. */
final class ErrorLines {
  private static final int MAX_TAIL_BYTES = 64 << 10;
  private static final int MAX_LINE_LENGTH = 300;

  /** A server's last error often only says that it aborts. */
  private static final int MAX_LINE_COUNT = 3;

  private static final Pattern ERROR = Pattern.compile("ERROR|FATAL|PANIC|\\w(Error|Exception)\\b");
  private static final Pattern STACK_FRAME = Pattern.compile("\\t(at |\\.\\.\\. )");

  /** An error that is followed by more lines than this did not cause the exit. */
  private static final int MAX_SEARCHED_LINE_COUNT = 10;

  private ErrorLines() {}

  /** Returns the cause in the part of {@code logFile} from {@code startOffset} on, as one line. */
  static String readCause(Path logFile, long startOffset) {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(startOffset, Files.size(logFile) - MAX_TAIL_BYTES));
      String cause =
          selectCause(new String(input.readNBytes(MAX_TAIL_BYTES), StandardCharsets.UTF_8));
      // A process cannot log that its disk is full.
      return Files.getFileStore(logFile).getUsableSpace() < MAX_TAIL_BYTES
          ? cause + " (its disk is full)"
          : cause;
    } catch (IOException e) {
      return "its log is unreadable: " + e;
    }
  }

  /**
   * Returns the last error lines of {@code log} and its last two lines, in which a server without
   * severity labels states the cause.
   */
  static String selectCause(String log) {
    List<String> lines =
        takeLast(
            log.lines()
                .filter(line -> !line.isBlank() && !STACK_FRAME.matcher(line).find())
                .toList(),
            MAX_SEARCHED_LINE_COUNT);
    if (lines.isEmpty()) {
      return "it logged nothing";
    }
    List<String> errors =
        takeLast(lines.stream().filter(ERROR.asPredicate()).toList(), MAX_LINE_COUNT);
    List<String> lastLines = takeLast(lines, errors.containsAll(takeLast(lines, 1)) ? 0 : 2);
    return lines.stream()
        .filter(line -> errors.contains(line) || lastLines.contains(line))
        .map(line -> line.replaceAll("\\p{Cntrl}", " ").strip())
        .map(line -> line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)))
        .distinct()
        .collect(Collectors.joining(" | "));
  }

  private static List<String> takeLast(List<String> lines, int lineCount) {
    return lines.subList(Math.max(0, lines.size() - lineCount), lines.size());
  }
}
