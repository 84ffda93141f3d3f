package org.lossmeter.ledger.network;

/**
 * Passes a state machine's exceptions to the thread's uncaught exception handler, which halts a
 * role process. Netty would only log them and continue with inconsistent state.
 */
final class FailFast {
  private FailFast() {}

  static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
