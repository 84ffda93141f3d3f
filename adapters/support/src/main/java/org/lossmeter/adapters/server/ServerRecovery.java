package org.lossmeter.adapters.server;

import java.io.IOException;
import java.time.Duration;
import org.lossmeter.adapter.NodeProcess;
import org.lossmeter.common.Polling;

/**
 * Starts a server during a restore. A server opens its port before its recovery has succeeded or
 * failed.
 */
public final class ServerRecovery {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private ServerRecovery() {}

  /**
   * Starts {@code process} unless it runs, and throws if it exits before {@code recovered} is met.
   *
   * @param recovered an exception counts as false
   */
  public static void startServer(NodeProcess process, Polling.Condition<IOException> recovered)
      throws IOException {
    process.startOrThrow();
    Polling.awaitCondition(
        "the server's recovery",
        TIMEOUT,
        IOException::new,
        () -> {
          try {
            return recovered.isMet();
          } catch (IOException e) {
            if (!process.isRunning()) {
              throw new IOException("the server exited during its recovery; see its output.log", e);
            }
            return false;
          }
        });
  }
}
