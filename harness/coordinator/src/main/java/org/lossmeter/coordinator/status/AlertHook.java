package org.lossmeter.coordinator.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.UsageException;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.ProcessGroups;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.settings.LocalConfiguration;

/** A user's program that is told of an event. Nothing that it does reaches the campaign. */
public record AlertHook(String option, List<String> command, Duration timeout) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** How long a failed hook's output may take to arrive. */
  private static final Duration OUTPUT_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_OUTPUT_BYTES = 1000;

  /**
   * Returns the hook {@code name} of {@code configuration}, or else the program at that path.
   *
   * @throws UsageException if it is neither
   */
  public static AlertHook resolve(String option, String name, LocalConfiguration configuration) {
    List<String> command = configuration.hooks().get(name);
    if (command == null) {
      Path program = Path.of(name).toAbsolutePath();
      if (!Files.isRegularFile(program) || !Files.isExecutable(program)) {
        throw new UsageException(
            "%s is '%s'; expected the path of an executable file, or one of the hooks of --local-config: %s"
                .formatted(option, name, new TreeSet<>(configuration.hooks().keySet())));
      }
      command = List.of(program.toString());
    }
    return new AlertHook(option, command, DEFAULT_TIMEOUT);
  }

  /** Returns within about {@code timeout}, and reports any failure only to {@code log}. */
  public void runHook(Map<String, String> environment, Consumer<String> log) {
    String failure;
    try {
      failure = runProcess(environment);
    } catch (IOException | RuntimeException e) {
      failure = "did not start: " + e.getMessage();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      failure = "was interrupted";
    }
    if (failure != null) {
      log.accept(
          Phrases.replaceUnprintable("Warning: the hook of " + option + " " + failure).strip());
    }
  }

  /** Returns null if the hook succeeded. */
  private @Nullable String runProcess(Map<String, String> environment)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        ProcessGroups.bindToParent(new ProcessBuilder(command)).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      process.getOutputStream().close();
      CompletableFuture<String> output =
          CompletableFuture.supplyAsync(() -> drainOutput(process), BlockingTasks.EXECUTOR);
      if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        return "was killed after " + Durations.format(timeout) + ".";
      }
      return process.exitValue() == 0
          ? null
          : "exited with code %s. %s"
              .formatted(
                  process.exitValue(),
                  output
                      .completeOnTimeout("", OUTPUT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                      .join());
    } finally {
      if (process.isAlive()) {
        ProcessGroups.killGroup(process);
      }
    }
  }

  /** Returns the start of the output. The rest is discarded, so that it fills no pipe or disk. */
  private static String drainOutput(Process process) {
    try (InputStream output = process.getInputStream()) {
      String start = new String(output.readNBytes(MAX_OUTPUT_BYTES), UTF_8);
      output.transferTo(OutputStream.nullOutputStream());
      return start;
    } catch (IOException e) {
      return "";
    }
  }
}
