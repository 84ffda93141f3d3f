package org.lossmeter.ledger.network;

/**
 * Passes a state machine's exceptions to the thread's uncaught exception handler, which ends its
 * process or hosted node. Netty would only log them and continue with inconsistent state. The
 * thread then runs no further task, so a node does not vote while it closes.
 */
final class FailFast {
  private static final ThreadLocal<Boolean> THREAD_FAILED = ThreadLocal.withInitial(() -> false);

  private FailFast() {}

  static void runTask(Runnable task) {
    if (THREAD_FAILED.get()) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      THREAD_FAILED.set(true);
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
