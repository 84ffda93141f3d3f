package org.lossmeter.load.application;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Polling;

class ApplicationProcessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void restartsAfterACrashAndDiscardsItsUnfinishedLine() throws Exception {
    Program program = startScript("echo started; printf 'acknowledged 11 1'; exit 3");
    try {
      assertThat(List.of(awaitOutput(program), awaitOutput(program), awaitOutput(program)))
          .containsExactlyInAnyOrder(
              new Program.Line("started"),
              new Program.Exit("exited with code 3; application.log has its standard error"),
              new Program.Line("started"));
    } finally {
      program.stop().get();
    }
  }

  @Test
  void programThatReadsNothingBlocksNobodyAndEndsWithItsChildren() throws Exception {
    Program program = startScript("sleep 600 & echo $!; wait");
    ProcessHandle child =
        ProcessHandle.of(Long.parseLong(((Program.Line) awaitOutput(program)).text()))
            .orElseThrow();
    for (int sequence = 1; sequence <= 300_000; sequence++) {
      program.sendLine("write 11 " + sequence);
    }
    program.stop().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

    // A zombie has no command.
    assertThat(Polling.waitUntil(TIMEOUT, () -> child.info().command().isEmpty())).isTrue();
  }

  @Test
  void overlongLineIsMalformed() throws Exception {
    Program program = startScript("printf 'acknowledged 11 1%5000s\\n' 2; cat");
    try {
      assertThat(Reply.parseLine(((Program.Line) awaitOutput(program)).text())).isEmpty();
    } finally {
      program.stop().get();
    }
  }

  private static Program startScript(String script) {
    Program program =
        new ApplicationProcess(new ProcessBuilder("sh", "-c", script), Map.of(), "application.log");
    program.start();
    return program;
  }

  private static Program.Output awaitOutput(Program program) throws Exception {
    List<Program.Output> outputs = new ArrayList<>();
    Polling.waitUntil(
        TIMEOUT, () -> outputs.addAll(Stream.ofNullable(program.pollOutput()).toList()));
    return outputs.get(0);
  }
}
