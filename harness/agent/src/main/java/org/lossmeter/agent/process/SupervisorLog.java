package org.lossmeter.agent.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.SupervisorPatterns;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the crashes and expected exits of a server in the output of the supervisor that outlives
 * it. Thread-safe.
 */
final class SupervisorLog {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final Logger LOGGER = LoggerFactory.getLogger(SupervisorLog.class);

  private final Path file;
  private final SupervisorPatterns patterns;
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private final Set<String> expectedExitPids = new HashSet<>();
  private @Nullable String currentPid;
  private long offset;
  private long crashCount;
  private boolean exitMessagePending;
  private boolean serverStopped;

  /** Ignores what {@code file} already holds. */
  SupervisorLog(Path file, SupervisorPatterns patterns) {
    this.file = file;
    this.patterns = patterns;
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
        text.substring(0, end).lines().forEach(this::parseLine);
        offset += end == 0 && length == CHUNK_BYTES ? length : end;
      } while (length == CHUNK_BYTES);
    } catch (IOException e) {
      LOGGER.warn("cannot read {}: {}", file, e.toString());
    }
  }

  private void parseLine(String line) {
    Matcher start = patterns.startMessage().matcher(line);
    if (start.find()) {
      // Without an absenceMessage since the last start, this is the supervisor's own restart.
      expectCurrentExit();
      currentPid = start.group(1);
      expectedExitPids.remove(currentPid);
      serverStopped = false;
    } else if (patterns.stopMessage().matcher(line).find()) {
      serverStopped = true;
    } else if (patterns.expectedExitMessage().matcher(line).find()) {
      expectCurrentExit();
    } else if (patterns.absenceMessage().matcher(line).find()) {
      currentPid = null;
    } else if (patterns.crashMessage().matcher(line).find()) {
      crashCount++;
    } else if (patterns.serverStartMessage().matcher(line).find()) {
      // The previous server was killed if it did not log its exit.
      crashCount += exitMessagePending ? 1 : 0;
      exitMessagePending = true;
    } else if (patterns.shutdownStartMessage().matcher(line).find()) {
      exitMessagePending = true;
    } else if (patterns.exitLoggedMessage().matcher(line).find()) {
      exitMessagePending = false;
    }
  }

  private void expectCurrentExit() {
    if (currentPid != null) {
      expectedExitPids.add(currentPid);
    }
  }

  /** {@code serverPid} is a PID in the supervisor's namespace. */
  synchronized boolean isExitExpected(String serverPid) {
    return expectedExitPids.contains(serverPid);
  }

  SupervisorPatterns getPatterns() {
    return patterns;
  }

  synchronized long getCrashCount() {
    return crashCount;
  }

  synchronized boolean isServerStopped() {
    return serverStopped;
  }
}
