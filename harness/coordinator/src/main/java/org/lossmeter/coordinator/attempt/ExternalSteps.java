package org.lossmeter.coordinator.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Json;
import org.lossmeter.common.Polling;
import org.lossmeter.common.UsageException;

/**
 * Passes an operator's confirmation of an external fault step to the coordinator. It travels
 * through a file in the attempt's directory, so the operator needs no credentials.
 */
public final class ExternalSteps {
  private static final String FILE_NAME = "confirmed-step";
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  private ExternalSteps() {}

  /**
   * Confirms the awaited step, waits until the trial has moved on, and returns the step's name.
   *
   * @throws UsageException if the trial awaits no step, or one other than {@code expectedStep}
   */
  public static String confirmStep(Path attemptDirectory, @Nullable String expectedStep)
      throws IOException {
    String step = readAwaitedStep(attemptDirectory);
    if (step == null) {
      throw new UsageException("the trial in " + attemptDirectory + " awaits no external step");
    }
    if (expectedStep != null && !expectedStep.equals(step)) {
      throw new UsageException("the trial awaits step '" + step + "', not '" + expectedStep + "'");
    }
    DurableFiles.replace(attemptDirectory.resolve(FILE_NAME), step.getBytes(UTF_8));
    if (!Polling.waitUntil(
        DELIVERY_TIMEOUT, () -> !step.equals(readAwaitedStep(attemptDirectory)))) {
      throw new IOException(
          "the trial did not accept step '%s' within %s; check that its coordinator is running"
              .formatted(step, Durations.format(DELIVERY_TIMEOUT)));
    }
    return step;
  }

  static boolean isConfirmed(Path attemptDirectory, String step) throws IOException {
    Path file = attemptDirectory.resolve(FILE_NAME);
    return Files.exists(file) && Files.readString(file).equals(step);
  }

  private static @Nullable String readAwaitedStep(Path attemptDirectory) throws IOException {
    Path file = attemptDirectory.resolve(ProcessList.FILE_NAME);
    if (!Files.isRegularFile(file)) {
      throw new UsageException(file + " does not exist; expected the directory of a running trial");
    }
    return Json.fromBytes(Files.readAllBytes(file), ProcessList.class).awaitedExternalStep();
  }
}
