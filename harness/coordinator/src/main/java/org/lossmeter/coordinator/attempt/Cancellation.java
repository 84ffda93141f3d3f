package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** A request to stop all attempts in an orderly way. Thread-safe; the first cause is kept. */
public final class Cancellation {
  private record Request(String cause, long gracePeriodEndNanos) {}

  private final AtomicReference<Request> request = new AtomicReference<>();
  private final CountDownLatch latch = new CountDownLatch(1);

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** {@code listener} runs on the cancelling thread, before any attempt sees the cancellation. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Running attempts have {@code gracePeriod} to finish their current round and their recording.
   */
  public void cancel(String cause, Duration gracePeriod) {
    if (request.compareAndSet(
        null, new Request(cause, System.nanoTime() + gracePeriod.toNanos()))) {
      listeners.forEach(Runnable::run);
    }
    latch.countDown();
  }

  /** Returns a cancellation that follows this one, and can also be cancelled alone. */
  public Cancellation createChild() {
    Cancellation child = new Cancellation();
    Runnable forward = () -> child.cancel(getCause(), getRemainingGracePeriod());
    addListener(forward);
    if (request.get() != null) {
      forward.run();
    }
    return child;
  }

  public boolean isCancelled() {
    return latch.getCount() == 0;
  }

  /** Requires {@link #isCancelled()}. */
  public String getCause() {
    return Objects.requireNonNull(request.get()).cause();
  }

  /** Requires {@link #isCancelled()}. Negative once the grace period has ended. */
  Duration getRemainingGracePeriod() {
    return Duration.ofNanos(
        Objects.requireNonNull(request.get()).gracePeriodEndNanos() - System.nanoTime());
  }

  /** Returns true if cancelled within {@code timeout}. */
  public boolean await(Duration timeout) throws InterruptedException {
    return latch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }
}
