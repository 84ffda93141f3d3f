package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A lossmeter command that runs as a child process. Its waits may run concurrently. */
final class LossmeterProcess implements AutoCloseable {
  private static final Duration BASE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration TIMEOUT_PER_ROUND = Duration.ofSeconds(45);
  private static final int RECENT_OUTPUT_BYTES = 1024;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /** A condition on the command's output files. */
  interface FileCondition {
    boolean isMet() throws IOException;
  }

  private final Process process;
  private final long startNanos = System.nanoTime();
  private final Duration timeout;
  private final Path outputFile;

  /** Writes the command's output to console.log in {@code directory}. */
  LossmeterProcess(ProcessBuilder command, Path directory, int roundCount) throws IOException {
    timeout = BASE_TIMEOUT.plus(TIMEOUT_PER_ROUND.multipliedBy(roundCount - 1));
    outputFile = directory.resolve("console.log");
    // The oracle's losses must not count against its other runs or the account's own campaigns.
    command
        .environment()
        .put("XDG_STATE_HOME", directory.resolve("state").toAbsolutePath().toString());
    process = command.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
  }

  /** Fails if the command exits or its timeout expires before {@code condition} is met. */
  void waitUntil(String description, FileCondition condition)
      throws IOException, InterruptedException {
    for (boolean alive = process.isAlive(); !condition.isMet(); alive = process.isAlive()) {
      if (!alive) {
        throw new IOException(
            "lossmeter exited with code " + process.exitValue() + " before " + description);
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException("Waited " + timeout.toSeconds() + " s for " + description);
      }
      Thread.sleep(10);
    }
  }

  String readRecentOutput() throws IOException {
    try (InputStream output = Files.newInputStream(outputFile)) {
      output.skipNBytes(Math.max(0, Files.size(outputFile) - RECENT_OUTPUT_BYTES));
      return new String(output.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  int awaitExitCode() throws IOException, InterruptedException {
    waitUntil("its exit", this::hasExited);
    return process.exitValue();
  }

  boolean hasExited() {
    return !process.isAlive();
  }

  /** Returns the command's process, followed by its descendants. Empty once it has exited. */
  List<ProcessHandle> listProcesses() {
    return hasExited()
        ? List.of()
        : Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
  }

  boolean isAncestorOf(ProcessHandle candidate) {
    return candidate
        .parent()
        .filter(parent -> parent.pid() == process.pid() || isAncestorOf(parent))
        .isPresent();
  }

  /** Ends the command with SIGTERM, and fails if any of its processes survives that. */
  @Override
  public void close() throws IOException {
    if (!process.isAlive()) {
      return;
    }
    List<ProcessHandle> processes = listProcesses();
    process.destroy();
    try {
      CompletableFuture.allOf(
              processes.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
          .orTimeout(EXIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      List<ProcessHandle> survivors = processes.stream().filter(ProcessHandle::isAlive).toList();
      survivors.forEach(ProcessHandle::destroyForcibly);
      throw new IOException(
          "PIDs " + survivors + " were alive " + EXIT_TIMEOUT + " after SIGTERM", e);
    }
  }
}
