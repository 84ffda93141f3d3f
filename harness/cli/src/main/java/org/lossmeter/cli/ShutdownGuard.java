package org.lossmeter.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.coordinator.attempt.Cancellation;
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
    Cancellation cancellation = new Cancellation();
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Runnable hook =
        () -> {
          if (!exitCode.isDone()) {
            cancellation.cancel("a signal", GRACE_PERIOD);
            Runtime.getRuntime()
                .halt(
                    exitCode
                        .completeOnTimeout(
                            ExitCode.SOFTWARE, SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join());
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
    try {
      exitCode.complete(command.execute(cancellation));
      return exitCode.join();
    } finally {
      exitCode.complete(ExitCode.SOFTWARE);
    }
  }
}
