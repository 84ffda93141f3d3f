package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request to stop all attempts in an orderly way. Thread-safe; the first cause and the first
 * grace period are kept.
 */
public final class Cancellation {
  private final @Nullable Cancellation parent;
  private final AtomicReference<String> firstCause = new AtomicReference<>();
  private final AtomicReference<Long> gracePeriodEndNanos = new AtomicReference<>();
  private final CountDownLatch latch = new CountDownLatch(1);

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  public Cancellation() {
    this(null);
  }

  private Cancellation(@Nullable Cancellation parent) {
    this.parent = parent;
  }

  /** {@code listener} runs on the cancelling thread, before any attempt sees the cancellation. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Running attempts have {@code gracePeriod} to finish their current round and their recording. A
   * timeout drops exactly the rounds whose failover hangs, so a campaign with running attempts uses
   * this only for the user's signal or deadline.
   */
  public void cancel(String cause, Duration gracePeriod) {
    gracePeriodEndNanos.compareAndSet(null, System.nanoTime() + gracePeriod.toNanos());
    cancelAfterRound(cause);
  }

  /**
   * Running attempts finish their current round within their own time limits. A later {@link
   * #cancel} still sets a grace period.
   */
  public void cancelAfterRound(String cause) {
    if (firstCause.compareAndSet(null, cause)) {
      listeners.forEach(Runnable::run);
    }
    latch.countDown();
  }

  /** Returns a cancellation that follows this one, and can also be cancelled alone. */
  public Cancellation createChild() {
    Cancellation child = new Cancellation(this);
    Runnable forward = () -> child.cancelAfterRound(getCause());
    addListener(forward);
    if (firstCause.get() != null) {
      forward.run();
    }
    return child;
  }

  public boolean isCancelled() {
    return latch.getCount() == 0;
  }

  /** Requires {@link #isCancelled()}. */
  public String getCause() {
    return Objects.requireNonNull(firstCause.get());
  }

  /**
   * Returns whether a cancelled attempt must be aborted now, without finishing a round.
   *
   * @param faultBegun whether any poll has shown a fault step
   * @param controllerPolled whether the last poll has the status of the controller's agent
   * @param awaitsOperator whether an external step awaits its confirmation
   */
  boolean requiresAbort(boolean faultBegun, boolean controllerPolled, boolean awaitsOperator) {
    return findRemainingGracePeriod()
        .map(remaining -> remaining.isNegative() || awaitsOperator || !faultBegun)
        .orElse(!faultBegun && controllerPolled);
  }

  /** Empty if there is no grace period, and negative once it has ended. */
  Optional<Duration> findRemainingGracePeriod() {
    return Stream.concat(
            Stream.ofNullable(gracePeriodEndNanos.get())
                .map(endNanos -> Duration.ofNanos(endNanos - System.nanoTime())),
            Stream.ofNullable(parent).flatMap(other -> other.findRemainingGracePeriod().stream()))
        .min(Duration::compareTo);
  }

  /** Returns true if cancelled within {@code timeout}. */
  public boolean await(Duration timeout) throws InterruptedException {
    return latch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }
}
