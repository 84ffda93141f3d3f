package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErrorLinesTest {
  @Test
  void skipsStackFrames() {
    String log =
        "started\njava.lang.IllegalStateException: no ledger\n"
            + "12:00:00 \tat a.B.c(B.java:1)\n".repeat(50)
            + "Caused by: java.io.IOException: refused\n\t... 3 more\n";

    assertThat(ErrorLines.selectCause(log))
        .isEqualTo(
            "java.lang.IllegalStateException: no ledger | Caused by: java.io.IOException: refused");
  }

  @Test
  void keepsTheErrorThatPrecedesAShutdown() {
    assertThat(
            ErrorLines.selectCause(
                "[Note] starting\n[ERROR] unknown variable 'x=1'\n[ERROR] Aborting\n[Note] a\n[Note] b\n[Note] c\n"))
        .startsWith("[ERROR] unknown variable 'x=1' | [ERROR] Aborting");
  }

  @Test
  void fallsBackToTheLastLines() {
    assertThat(ErrorLines.selectCause("starting\n>>> 'x 1'\nBad directive\n"))
        .isEqualTo(">>> 'x 1' | Bad directive");
  }

  @Test
  void ignoresOutputOfEarlierIncarnations(@TempDir Path directory) throws IOException {
    Path log = Files.writeString(directory.resolve("output.log"), "ERROR old\n");

    assertThat(ErrorLines.readCause(log, Files.size(log))).isEqualTo("it logged nothing");
  }
}
