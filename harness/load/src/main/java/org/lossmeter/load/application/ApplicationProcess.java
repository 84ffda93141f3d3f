package org.lossmeter.load.application;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.process.ProcessGroups;
import org.lossmeter.settings.ProgramOutputs;

/**
 * Runs the user's program in a process group that ends with the worker, and starts it again after
 * each exit. Its own threads do all blocking I/O. Thread-safe.
 */
public final class ApplicationProcess implements Program {
  static final String LOG_FILE = "application.log";
  private static final int MAX_QUEUED_LINES = 100_000;

  /** Longer than any answer, so a truncated line is malformed. */
  private static final int MAX_LINE_BYTES = 1_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  /** How long the program may take to exit once its standard input has ended. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

  private final ProcessBuilder builder;
  private final Map<String, String> nodeByAddress;
  private final String logName;
  private final ProgramOutputs writtenFiles;
  private final ThreadFactory threads = new DefaultThreadFactory("application", true);
  private final BlockingQueue<Output> outputs = new LinkedBlockingQueue<>(MAX_QUEUED_LINES);
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** The input of the running process, or of the first one before its start. */
  private volatile BlockingQueue<String> inputs = new LinkedBlockingQueue<>(MAX_QUEUED_LINES);

  private volatile boolean answered;

  /** {@code logName} tells the user where the standard error of {@code builder} goes. */
  ApplicationProcess(
      ProcessBuilder builder,
      Map<String, String> nodeByAddress,
      String logName,
      ProgramOutputs writtenFiles) {
    this.writtenFiles = writtenFiles;
    this.builder = ProcessGroups.bindToParent(builder);
    this.nodeByAddress = nodeByAddress;
    this.logName = logName;
  }

  @Override
  public void start() {
    threads.newThread(this::superviseProgram).start();
  }

  @Override
  public void sendLine(String line) {
    boolean unused = inputs.offer(line + "\n");
  }

  @Override
  public @Nullable Output pollOutput() {
    return outputs.poll();
  }

  @Override
  public Optional<String> findNode(String address) {
    return Optional.ofNullable(nodeByAddress.get(address));
  }

  @Override
  public CompletableFuture<Void> stop() {
    stopRequest.countDown();
    return stopped;
  }

  /** This thread is the process's parent, whose end the kernel signals to it. */
  private void superviseProgram() {
    try {
      while (true) {
        String description = runProcess();
        if (stopRequest.getCount() == 0) {
          return;
        }
        // A flood of output must not keep the program from restarting or stopping.
        boolean unused = outputs.offer(new Exit(description));
        if (stopRequest.await(RESTART_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
          return;
        }
        inputs = new LinkedBlockingQueue<>(MAX_QUEUED_LINES);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      writtenFiles.finishObservation();
      stopped.complete(null);
    }
  }

  /** Returns how the process ended. */
  private String runProcess() throws InterruptedException {
    boolean starting = !answered;
    Process process;
    try {
      process = builder.start();
    } catch (IOException e) {
      return "did not start: " + e.getMessage();
    }
    BlockingQueue<String> processInputs = inputs;
    Thread writer = threads.newThread(() -> writeInput(processInputs, process.getOutputStream()));
    writer.start();
    Thread reader = threads.newThread(() -> readOutput(process.getInputStream()));
    reader.start();
    while (!process.waitFor(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        && stopRequest.getCount() > 0) {
      // A change can precede the first answer and be seen only after it.
      boolean stillStarting = !answered;
      writtenFiles.pollFiles(starting);
      starting = stillStarting;
    }
    writer.interrupt();
    process.waitFor(EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    ProcessGroups.killGroup(process);
    // A descendant outside the group can keep the pipe open.
    reader.join(EXIT_TIMEOUT.toMillis());
    writtenFiles.pollFiles(/* startingOrStopping= */ true);
    return "exited with code %d; %s has its standard error".formatted(process.waitFor(), logName);
  }

  /** Closes {@code pipe} when the thread is interrupted. */
  private static void writeInput(BlockingQueue<String> lines, OutputStream pipe) {
    try (pipe) {
      while (true) {
        pipe.write(lines.take().getBytes(StandardCharsets.US_ASCII));
        if (lines.isEmpty()) {
          pipe.flush();
        }
      }
    } catch (IOException | InterruptedException ended) {
      // The writes that did not reach the program time out.
    }
  }

  /** Discards a last line without a line feed, whose sequence number a crash may have cut short. */
  private void readOutput(InputStream pipe) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    try (pipe) {
      for (int next = pipe.read(); next >= 0; next = pipe.read()) {
        if (next == '\n') {
          answered = true;
          String text = line.toString(StandardCharsets.UTF_8);
          outputs.put(new Line(line.size() < MAX_LINE_BYTES ? text : text + " (truncated)"));
          line.reset();
        } else if (line.size() < MAX_LINE_BYTES) {
          line.write(next);
        }
      }
    } catch (IOException | InterruptedException ended) {
      // The writes whose answers were not read time out.
    }
  }
}
