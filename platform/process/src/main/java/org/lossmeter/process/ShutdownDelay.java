package org.lossmeter.process;

import java.util.concurrent.CompletableFuture;

/** Keeps a JVM running after SIGTERM, for a process that ends with its standard input. */
public final class ShutdownDelay {
  private ShutdownDelay() {}

  /**
   * When the JVM begins to shut down, runs {@code listener}, and delays the exit until {@code end}
   * completes. {@link Runtime#halt} is not delayed.
   */
  public static void delayShutdown(Runnable listener, CompletableFuture<?> end) {
    Runnable hook =
        () -> {
          listener.run();
          end.join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown-delay"));
  }
}
