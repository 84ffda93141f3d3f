package org.lossmeter.benchmarks;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.FileUtils;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;

/** The processes and the temporary directory of one measurement. Closing it removes both. */
final class Workspace implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  private static final int MEMORY_MIB = 512;
  private static final Duration OUTPUT_TIMEOUT = Duration.ofMinutes(10);

  private final Path directory;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final Thread shutdownHook = new Thread(this::killProcesses);

  Workspace(Path parentDirectory) throws IOException {
    directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "benchmark")
            .toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }

  static void checkCount(String name, long expected, long actual) {
    if (expected != actual) {
      throw new IllegalStateException(name + " is " + actual + ", expected " + expected);
    }
  }

  Path resolvePath(String name) {
    return directory.resolve(name);
  }

  /** Starts {@code command}, whose elements are converted to strings, with its output in a file. */
  Process startProcess(String name, List<?> command) throws IOException {
    Process process =
        new ProcessBuilder(command.stream().map(String::valueOf).toList())
            .redirectErrorStream(true)
            .redirectOutput(resolvePath(name + ".log").toFile())
            .start();
    processes.put(name, process);
    return process;
  }

  /** Uses the JVM options of lossmeter's own processes. */
  Process startJava(String name, Class<?> mainClass, Object... arguments) throws IOException {
    List<Object> command =
        new ArrayList<>(
            JavaCommands.buildCommand(
                new LaunchCommand.JavaMain(mainClass.getName(), MEMORY_MIB, MEMORY_MIB),
                JitMode.OPTIMIZING));
    command.addAll(List.of(arguments));
    return startProcess(name, command);
  }

  /**
   * Waits until the process prints {@code text}, such as the line that confirms that it bound its
   * port.
   */
  void awaitOutput(String name, String text) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + OUTPUT_TIMEOUT.toNanos();
    while (!readOutput(name).contains(text)) {
      if (!getProcess(name).isAlive() || System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(name + " did not print \"" + text + "\":\n" + readOutput(name));
      }
      Thread.sleep(50);
    }
  }

  /** Waits for exit code 0 and returns the output. */
  String awaitSuccess(String name) throws IOException, InterruptedException {
    int exitCode = getProcess(name).waitFor();
    if (exitCode != 0) {
      throw new IOException(name + " exited with code " + exitCode + ":\n" + readOutput(name));
    }
    return readOutput(name);
  }

  /** Returns the user and system time of a running process. */
  double readCpuMicros(String name) {
    return getProcess(name).info().totalCpuDuration().orElseThrow().toNanos() / 1e3;
  }

  @Override
  public void close() throws IOException {
    killProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    FileUtils.deleteDirectory(directory.toFile());
  }

  private Process getProcess(String name) {
    return Objects.requireNonNull(processes.get(name), name);
  }

  private String readOutput(String name) throws IOException {
    return Files.readString(resolvePath(name + ".log"));
  }

  private void killProcesses() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }
}
