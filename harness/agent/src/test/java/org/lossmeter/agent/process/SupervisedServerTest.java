package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.SupervisorPatterns;
import org.lossmeter.common.KnownIssue;

/** The JVM is the server, and a {@code cat} is its permanent child. */
class SupervisedServerTest {
  private static final String START_LINE = "start " + ProcessHandle.current().pid() + "\n";
  private static final SupervisorPatterns PATTERNS =
      new SupervisorPatterns(
          Pattern.compile("^cat"),
          Pattern.compile("^cat"),
          Pattern.compile("start (\\d+)"),
          Pattern.compile("demote"),
          Pattern.compile("absent"),
          Pattern.compile("crash"),
          Pattern.compile("booting"),
          Pattern.compile("stopping"),
          Pattern.compile("stopped|reload"),
          Pattern.compile("halted"));

  @ParameterizedTest
  @CsvSource({"'', 1", "demote, 0", "start 0, 0", "absent;start 0, 1", "absent;demote, 1"})
  void exitIsUnplannedUnlessTheSupervisorRequestedIt(
      String messages, long expectedCount, @TempDir Path directory) throws Exception {
    Path file = directory.resolve("log");
    SupervisedServer server = new SupervisedServer(new SupervisorLog(file, PATTERNS));
    Files.writeString(file, START_LINE);
    Process child = new ProcessBuilder("cat").start();
    try {
      // The echo proves that the child has its command line.
      child.getOutputStream().write('\n');
      child.getOutputStream().flush();
      assertThat(child.getInputStream().read()).isEqualTo('\n');
      server.recordSample(List.of(child.toHandle()), 0, false);
    } finally {
      child.destroyForcibly().waitFor();
    }
    server.recordSample(List.of(), 0, false);

    Files.writeString(file, START_LINE + messages.replace(';', '\n') + "\n");
    server.recordSample(List.of(), SupervisedServer.RESTART_TIMEOUT.toNanos(), false);

    assertThat(server.countUnplannedExits()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "booting, 0",
    "booting;absent;booting, 1",
    "booting;stopped;absent;booting, 0",
    "booting;reload;demote;booting, 0",
    "booting;reload;demote;stopping;booting, 1",
    "booting;reload;demote;stopping;stopped;booting, 0"
  })
  void serverThatDidNotLogItsExitWasKilled(
      String messages, long expectedCount, @TempDir Path directory) throws IOException {
    Path file = directory.resolve("log");
    SupervisedServer server = new SupervisedServer(new SupervisorLog(file, PATTERNS));
    Files.writeString(file, START_LINE + messages.replace(';', '\n') + "\n");

    server.recordSample(List.of(), 0, true);

    assertThat(server.countUnplannedExits()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"absent, false", "halted, true", "halted;start 7, false"})
  void serverIsStoppedUntilItsNextStart(String messages, boolean expected, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("log");
    SupervisedServer server = new SupervisedServer(new SupervisorLog(file, PATTERNS));
    Files.writeString(file, START_LINE + messages.replace(';', '\n') + "\n");

    server.recordSample(List.of(), 0, false);

    assertThat(server.isStopped()).isEqualTo(expected);
  }

  @Test
  void killDuringTheStartIsUnplanned(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("log");
    SupervisedServer server = new SupervisedServer(new SupervisorLog(file, PATTERNS));
    Files.writeString(file, START_LINE + "absent\n");

    server.recordSample(List.of(), 0, true);

    KnownIssue.expectStatedLimit(
        "exit-during-patroni-transition",
        "to be greater than: 0",
        () -> assertThat(server.countUnplannedExits()).isPositive());
  }
}
