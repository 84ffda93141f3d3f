package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import org.lossmeter.network.ProcessRandom;

/**
 * Prefixes each log line with the process's wall-clock time, offset by {@code
 * conditions.clock_skew}. This is the only use of the wall clock in a role process.
 */
public final class LogTimestamps extends FilterOutputStream {
  private final Clock clock;
  private boolean atLineStart = true;

  LogTimestamps(OutputStream output, Clock clock) {
    super(output);
    this.clock = clock;
  }

  /** Returns the offset of {@code processName}, uniform between {@code -skew} and {@code skew}. */
  public static Duration drawClockOffset(long seed, String processName, Duration skew) {
    return Duration.ofNanos(
        ProcessRandom.createGenerator(seed, processName, "clock skew")
            .nextLong(-skew.toNanos(), skew.toNanos() + 1));
  }

  /** Sends {@code System.out} and {@code System.err} to standard error, with timestamps. */
  public static void redirectStandardStreams(Duration clockOffset) {
    PrintStream log =
        new PrintStream(
            wrapOutput(new FileOutputStream(FileDescriptor.err), clockOffset), true, UTF_8);
    System.setErr(log);
    System.setOut(log);
  }

  /** Returns a buffered stream that adds timestamps to the lines of {@code output}. */
  static OutputStream wrapOutput(OutputStream output, Duration clockOffset) {
    return new LogTimestamps(
        new BufferedOutputStream(output), Clock.offset(Clock.systemUTC(), clockOffset));
  }

  @Override
  public void write(int value) throws IOException {
    if (atLineStart) {
      out.write(Instant.ofEpochMilli(clock.millis()).toString().getBytes(UTF_8));
      out.write(' ');
    }
    out.write(value);
    atLineStart = value == '\n';
  }
}
