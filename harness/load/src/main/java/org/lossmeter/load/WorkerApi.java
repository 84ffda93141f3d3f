package org.lossmeter.load;

import java.util.concurrent.CompletableFuture;

/** A load worker's RPC interface. */
public interface WorkerApi {
  CompletableFuture<WorkerStatus> getStatus();

  /**
   * Starts the load {@code elapsedMillis} into its schedule. It runs until {@link #stopLoad}.
   * Idempotent.
   */
  CompletableFuture<Void> startLoad(long elapsedMillis);

  /**
   * Replaces the rate changes, unless the worker already has more of them. A restarted worker needs
   * them before {@link #startLoad}.
   */
  CompletableFuture<Void> setRateSchedule(RateSchedule schedule);

  /**
   * Returns the load samples and probe samples that ended at most {@code maxAgeMillis} ago. With
   * {@code endPeriod}, they cover the time until now.
   */
  CompletableFuture<WorkerSamples> listSamples(long maxAgeMillis, boolean endPeriod);

  /** Completes when a client next receives an ack from {@code node}. */
  CompletableFuture<Void> awaitAck(String node);

  /**
   * Notes each client's last sequence number that reached its socket. The load does not pause.
   * Returns the counters at that instant. With {@code load.max_rate}, the marker of a round's
   * window starts the extra writes, so no window lacks them.
   */
  CompletableFuture<WorkerStatus> markBefore(String step);

  /** Stops the extra writes until the next round's window. */
  CompletableFuture<Void> endSaturation();

  /**
   * Records both markers of {@code step}, provided that this process took the first one. Returns
   * the counters at that instant.
   */
  CompletableFuture<WorkerStatus> markAfter(String step);

  /**
   * Records the marker {@code name} at each client's last issued sequence number, without a pause
   * in the load. Completes once the ledger has committed the marker and the outcome of every write
   * up to it. Fails if {@code name} was marked before.
   */
  CompletableFuture<Checkpoint> takeCheckpoint(String name);

  /** Returns the committed entries so far, which reserve every write that has been sent. */
  CompletableFuture<Checkpoint> getCommittedPrefix();

  /**
   * Drains the connections, releases the unsent reservations, and completes once that is committed.
   */
  CompletableFuture<WorkerStatus> stopLoad();
}
