package org.lossmeter.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.settings.CaptureDirectory;
import picocli.CommandLine.ExitCode;

/**
 * Turns SIGINT and SIGTERM into a cancellation. The process then exits once the command has stopped
 * its trials and written their results, and with the command's own exit code.
 */
final class ShutdownGuard {
  /** How long running trials may take to finish their current round. */
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(2);

  /**
   * After this time the JVM exits anyway, and the agents stop the processes for lack of contact.
   */
  private static final Duration SHUTDOWN_TIMEOUT = GRACE_PERIOD.plusMinutes(2);

  interface CancellableCommand {
    int execute(Cancellation cancellation) throws IOException, InterruptedException;
  }

  private ShutdownGuard() {}

  static int runCommand(CancellableCommand command) throws IOException, InterruptedException {
    return runCommand(command, exitCode -> {});
  }

  /** {@code exitListener} must limit its own duration, which no timeout here includes. */
  static int runCommand(CancellableCommand command, IntConsumer exitListener)
      throws IOException, InterruptedException {
    CompletableFuture<Void> listenerEnd = new CompletableFuture<>();
    Cancellation cancellation = new Cancellation();
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Runnable hook =
        () -> {
          if (!listenerEnd.isDone()) {
            cancellation.cancel("a signal", GRACE_PERIOD);
            exitCode
                .copy()
                .orTimeout(SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .thenCompose(code -> listenerEnd)
                .exceptionally(timeout -> null)
                .join();
            CaptureDirectory.deleteOwnDirectory();
            Runtime.getRuntime().halt(exitCode.getNow(ExitCode.SOFTWARE));
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
    try {
      exitCode.complete(command.execute(cancellation));
      return exitCode.join();
    } catch (UsageException e) {
      exitCode.complete(ExitCode.USAGE);
      throw e;
    } finally {
      exitCode.complete(ExitCode.SOFTWARE);
      try {
        exitListener.accept(exitCode.join());
      } finally {
        listenerEnd.complete(null);
      }
    }
  }
}
