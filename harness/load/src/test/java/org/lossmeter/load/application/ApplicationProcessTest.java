package org.lossmeter.load.application;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.Application;
import org.lossmeter.settings.ProgramOutputs;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo 1 >>$0; echo ready; cat",
        "echo ready; while read line; do :; done; echo 1 >>$0"
      })
  void fileThatTheProgramWritesKeepsItsVersion(String script, @TempDir Path directory)
      throws Exception {
    Application application =
        new Application(
            "a", directory.toString(), List.of("sh", "-c", script, "payments.csv"), List.of(), "");
    List<String> wordsWithoutFile = application.hashCommand();
    assertThat(runAndHashCommand(application)).isEqualTo(wordsWithoutFile);
    assertThat(runAndHashCommand(application)).isEqualTo(wordsWithoutFile);

    Files.writeString(directory.resolve("payments.csv"), "of the user");
    List<String> wordsAfterEdit = runAndHashCommand(application);
    assertThat(wordsAfterEdit).isNotEqualTo(wordsWithoutFile);
    assertThat(runAndHashCommand(application)).isEqualTo(wordsAfterEdit);
  }

  private static List<String> runAndHashCommand(Application application) throws Exception {
    Program program =
        new ApplicationProcess(
            new ProcessBuilder(application.command()).directory(new File(application.directory())),
            Map.of(),
            "application.log",
            application.createOutputObserver());

    program.start();
    awaitOutput(program);
    program.stop().get();
    return application.hashCommand();
  }

  private static Program startScript(String script) {
    Program program =
        new ApplicationProcess(
            new ProcessBuilder("sh", "-c", script),
            Map.of(),
            "application.log",
            new ProgramOutputs(List.of()));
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
