package org.lossmeter.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class ErrorReporterTest {
  @Test
  void reportsWrappedIoErrorWithoutStackTrace() {
    StringWriter stderr = new StringWriter();
    Exception failure =
        new IllegalStateException(
            "a thread failed",
            new UncheckedIOException(new IOException("No space left on device")));

    int exitCode =
        new ErrorReporter()
            .handleExecutionException(
                failure, Main.createCommandLine().setErr(new PrintWriter(stderr)), null);

    assertThat(exitCode).isEqualTo(1);
    assertThat(stderr.toString()).hasLineCount(1).contains("No space left on device");
  }
}
