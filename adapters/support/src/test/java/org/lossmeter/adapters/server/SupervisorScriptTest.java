package org.lossmeter.adapters.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scripts that run a failover tool's daemon beside a server, which here is sleep(1). */
class SupervisorScriptTest {
  @TempDir Path directory;
  private Process supervisor;

  @AfterEach
  void killProcesses() {
    List<ProcessHandle> descendants = supervisor.descendants().toList();
    supervisor.destroyForcibly().onExit().join();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void exitsWithTheCodeOfAServerThatTheToolDidNotStop() throws Exception {
    startSupervisor("echo $$ >daemon.pid; exec sleep 600");
    ProcessHandle daemon = awaitProcess("daemon.pid");

    awaitProcess("server.pid").destroyForcibly();

    waitUntil(() -> !supervisor.isAlive());
    assertThat(supervisor.exitValue()).isEqualTo(137);
    waitUntil(() -> hasExited(daemon));
  }

  @Test
  void outlivesAServerThatTheToolStopsAndStartsItOnlyOnRequest() throws Exception {
    startSupervisor("exec sleep 600");
    ProcessHandle first = awaitProcess("server.pid");

    runServerCommand("stop");
    assertThat(first.isAlive()).isFalse();
    await()
        .during(Duration.ofMillis(500))
        .until(() -> supervisor.isAlive() && !Files.exists(directory.resolve("server.pid")));
    runServerCommand("start");

    assertThat(awaitProcess("server.pid")).isNotEqualTo(first);
  }

  @Test
  void everyRestartOfTheServerHasTheRestartArgumentsOnce() throws Exception {
    startSupervisor("exec sleep 600");
    assertThat(awaitServerArguments()).containsExactly("600");

    for (int count = 0; count < 2; count++) {
      runServerCommand("restart");

      assertThat(awaitServerArguments()).containsExactly("600", "1");
    }
  }

  @Test
  void restartsADaemonWithoutItsChildrenAndReportsOnlyAFailure() throws Exception {
    startSupervisor(
        """
        if [ ! -e child.pid ]; then sleep 600 & echo $! >child.pid; exit 0; fi
        if [ ! -e failed ]; then touch failed; exit 3; fi
        echo $$ >daemon.pid; exec sleep 600
        """);

    awaitProcess("daemon.pid");

    assertThat(readProcess("child.pid")).allMatch(SupervisorScriptTest::hasExited);
    assertThat(Files.readAllLines(directory.resolve("output.log")))
        .filteredOn(ToolSupervisor.PATTERNS.crashMessage().asPredicate())
        .containsExactly("lossmeter-supervise: the daemon exited with code 3");
  }

  @Test
  void startsNoDaemonWhileItIsHeld() throws Exception {
    Path holdFile = Files.createFile(directory.resolve("daemon.held"));
    startSupervisor("echo $$ >daemon.pid; exec sleep 600");
    awaitProcess("server.pid");
    await().during(Duration.ofMillis(500)).until(() -> readProcess("daemon.pid").isEmpty());

    Files.delete(holdFile);

    assertThat(awaitProcess("daemon.pid").isAlive()).isTrue();
  }

  private void startSupervisor(String daemonScript) throws IOException {
    for (String script : List.of("lossmeter-supervise", "lossmeter-server")) {
      try (InputStream content = ToolSupervisor.class.getResourceAsStream(script)) {
        Files.copy(content, directory.resolve(script));
      }
    }
    Files.writeString(directory.resolve("daemon"), daemonScript);
    Files.writeString(directory.resolve("shutdown-signal"), "TERM");
    Files.writeString(directory.resolve("restart-arguments"), "set -- \"$@\" '1'\n");
    supervisor =
        new ProcessBuilder(
                "sh", directory.resolve("lossmeter-supervise").toString(), "sleep", "600")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
  }

  private void runServerCommand(String command) throws IOException {
    ServerPrograms.runProgram(
        List.of("sh", directory.resolve("lossmeter-server").toString(), command));
  }

  private String[] awaitServerArguments() throws IOException {
    ProcessHandle server = awaitProcess("server.pid");
    waitUntil(() -> server.info().command().orElse("").endsWith("/sleep"));
    waitUntil(() -> server.info().arguments().isPresent());
    return server.info().arguments().orElseThrow();
  }

  private ProcessHandle awaitProcess(String pidFile) throws IOException {
    waitUntil(() -> !readProcess(pidFile).isEmpty());
    return readProcess(pidFile).get(0);
  }

  private List<ProcessHandle> readProcess(String pidFile) throws IOException {
    Path file = directory.resolve(pidFile);
    return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
        .stream().flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream()).toList();
  }

  /** An orphan stays a zombie, which has no command, in a container whose init reaps none. */
  private static boolean hasExited(ProcessHandle process) {
    return process.info().command().isEmpty();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
