package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.awaitility.core.ConditionTimeoutException;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;
import org.lossmeter.cli.Main;
import org.lossmeter.process.Commands;

/** One run of the command line in a JVM of its own. Closing it kills the whole process tree. */
public final class LossmeterProcess implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final long startNanos = System.nanoTime();
  private final Process process;
  private final Path stdoutFile;
  private final Path stderrFile;

  public LossmeterProcess(Path workingDirectory, String... arguments) throws IOException {
    this(workingDirectory, List.of(arguments));
  }

  public LossmeterProcess(Path workingDirectory, List<String> arguments) throws IOException {
    this(workingDirectory, arguments, List.of());
  }

  /** {@code environment} holds further variables as {@code NAME=VALUE}. */
  public LossmeterProcess(Path workingDirectory, List<String> arguments, List<String> environment)
      throws IOException {
    stdoutFile = Files.createTempFile(workingDirectory, "stdout", ".log");
    stderrFile = Files.createTempFile(workingDirectory, "stderr", ".log");
    // A background job inherits an ignored SIGINT, for which a JVM installs no handler.
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                "--default-signal=INT",
                "XDG_STATE_HOME=" + workingDirectory.resolve("state").toAbsolutePath()));
    command.addAll(environment);
    command.add("setsid");
    command.addAll(buildLauncher());
    command.addAll(arguments);
    process =
        new ProcessBuilder(command)
            .directory(workingDirectory.toFile())
            .redirectOutput(stdoutFile.toFile())
            .redirectError(stderrFile.toFile())
            .start();
  }

  /** A benchmark names a distribution's launcher, whose JVM options differ by command. */
  public static List<String> buildLauncher() {
    String launcher = System.getProperty("benchmark.launcher");
    if (launcher != null) {
      return List.of(launcher);
    }
    return JavaCommands.buildCommand(
        new LaunchCommand.JavaMain(Main.class.getName(), 1024, 256), JitMode.QUICK);
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public String readStdout() throws IOException {
    return Files.readString(stdoutFile);
  }

  public String readStderr() throws IOException {
    return Files.readString(stderrFile);
  }

  /** Fails at once if the process exits without {@code condition} becoming true. */
  public void waitUntil(Callable<Boolean> condition) throws Exception {
    waitUntilTimeout(() -> !process.isAlive() || condition.call());
    assertThat(process.isAlive() || condition.call()).as("%s", describeRun()).isTrue();
  }

  public void awaitStderr(String text) throws Exception {
    waitUntil(() -> readStderr().contains(text));
  }

  /** Waits for the process to exit, and checks its exit code. */
  public LossmeterProcess awaitExit(int expectedExitCode) throws IOException {
    try {
      waitUntilTimeout(() -> !process.isAlive());
    } finally {
      close();
    }
    assertThat(process.exitValue()).as("%s", describeRun()).isEqualTo(expectedExitCode);
    return this;
  }

  private void waitUntilTimeout(Callable<Boolean> condition) throws IOException {
    try {
      await().atMost(TIMEOUT).until(condition);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError(describeRun(), e);
    }
  }

  /** The first line stands alone, because Maven's summary of a failure marks only that one. */
  private String describeRun() throws IOException {
    String stdout = readStdout();
    String stderr = readStderr();
    return "%s after %d s at a load average of %.0f: %s%n%s%s"
        .formatted(
            process.isAlive() ? "still running" : "exit code " + process.exitValue(),
            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
            ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
            OutputSummary.summarizeOutput(stdout, stderr),
            stderr,
            stdout);
  }

  /** Sends SIGINT to the process group, as a terminal does on Ctrl-C. */
  public void interruptGroup() throws IOException {
    Commands.runCommand(List.of("sh", "-c", "kill -s INT -- -" + process.pid()), Map.of());
  }

  /** Sends SIGKILL to this process alone, and waits for it to exit. */
  public void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    if (process.isAlive()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      killProcess();
    }
  }
}
