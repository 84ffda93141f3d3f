package org.lossmeter.agent.process;

import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Turns the unplanned exits of one process into its {@link ProcessFailure}. Thread-safe. */
final class FailureTracker {
  /** The exit codes that Java reports after SIGKILL and SIGTERM. */
  private static final Set<Integer> KILLED_EXIT_CODES = Set.of(128 + 9, 128 + 15);

  private final ProcessPlan process;
  private final Path logFile;
  private final CrashLoopDetector crashLoop = new CrashLoopDetector();
  private long logOffset;
  private volatile @Nullable ProcessFailure failure;

  FailureTracker(ProcessPlan process, Path logFile) {
    this.process = process;
    this.logFile = logFile;
  }

  /** Call before each launch, so that a cause never comes from an earlier incarnation's output. */
  synchronized void recordLaunch() {
    logOffset = logFile.toFile().length();
    if (process.role() == Role.DATABASE) {
      failure = null;
    }
  }

  synchronized void recordLaunchFailure(String message) {
    recordFailure(/* killed= */ false, message);
  }

  private static boolean isKilled(int exitCode) {
    return KILLED_EXIT_CODES.contains(exitCode);
  }

  /** Returns the last errors that the latest incarnation logged. */
  private String readCause() {
    return ErrorLines.readCause(logFile, logOffset);
  }

  synchronized void recordExit(int exitCode) {
    recordFailure(
        isKilled(exitCode),
        "%s exited with code %s: %s".formatted(process.name(), exitCode, readCause()));
  }

  Optional<ProcessFailure> findFailure() {
    return Optional.ofNullable(failure);
  }

  private void recordFailure(boolean killed, String cause) {
    if (process.role() == Role.DATABASE) {
      failure = new ProcessFailure(process.name(), process.role(), cause);
    } else if (crashLoop.recordExit(killed, System.nanoTime())) {
      failure =
          new ProcessFailure(
              process.name(),
              process.role(),
              "crash loop after %s failures: %s".formatted(crashLoop.getExitCount(), cause));
    }
  }
}
