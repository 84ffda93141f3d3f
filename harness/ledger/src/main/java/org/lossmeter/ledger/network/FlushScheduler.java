package org.lossmeter.ledger.network;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Append;

/**
 * Decides when a node starts to write what it has received. The workers end their batches together,
 * so the first entry waits briefly for the others and they share one fsync. Confined to its
 * executor.
 */
final class FlushScheduler {
  private static final Duration MAX_DELAY = Duration.ofMillis(3);
  private static final int MIN_DELAYS_PER_BATCH_INTERVAL = 5;

  private final ScheduledExecutorService executor;
  private final int workerCount;
  private final long delayNanos;
  private final Runnable flushTask;
  private int appendCount;
  private @Nullable Future<?> timer;

  FlushScheduler(
      ScheduledExecutorService executor,
      int workerCount,
      Duration batchInterval,
      Runnable flushTask) {
    this.executor = executor;
    this.workerCount = workerCount;
    this.delayNanos =
        Math.min(MAX_DELAY.toNanos(), batchInterval.toNanos() / MIN_DELAYS_PER_BATCH_INTERVAL);
    this.flushTask = flushTask;
  }

  void recordRequest(Message request) {
    if (request instanceof Append append && !append.entries().isEmpty()) {
      appendCount++;
    }
  }

  /** Tasks run after all ready connections were read, so their entries share the flush too. */
  void scheduleFlush() {
    if (appendCount == 0 || appendCount >= workerCount) {
      executor.execute(this::runFlush);
    } else if (timer == null) {
      timer = executor.schedule(this::runFlush, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  void runFlush() {
    appendCount = 0;
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    flushTask.run();
  }
}
