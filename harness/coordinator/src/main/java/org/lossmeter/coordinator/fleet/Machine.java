package org.lossmeter.coordinator.fleet;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AgentClient;

/**
 * The connection to one agent, with its failure detector. The detector counts heartbeats rather
 * than time, so that a paused coordinator does not declare every machine lost. Thread-safe.
 */
final class Machine {
  private static final int MAX_MISSED_HEARTBEATS = 5;
  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_BACKOFF_HEARTBEATS = 128;

  /** For this many heartbeats (ten minutes), an outage or a replacement counts as recent. */
  private static final int RECENT_HEARTBEAT_COUNT = 200;

  /** A machine takes this many recent replacements before the fuller machines get theirs. */
  private static final int REPLACEMENT_BATCH_SIZE = 4;

  private final Endpoint endpoint;
  private final AgentClient client;
  private final AtomicInteger missedHeartbeats = new AtomicInteger();
  private final Set<Runnable> pendingCallAborts = ConcurrentHashMap.newKeySet();

  /** Heartbeats that must be answered before the next trial may start here. */
  private int remainingBackoff;

  private int lastBackoff = 1;
  private int heartbeatsSinceOutage = RECENT_HEARTBEAT_COUNT;
  private int heartbeatsSinceReplacement;
  private int recentReplacementCount;

  private volatile boolean removed;
  private volatile boolean released;

  Machine(Endpoint endpoint, AgentClient client) {
    this.endpoint = endpoint;
    this.client = client;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  AgentClient getClient() {
    return client;
  }

  /** Sends a request that fails after {@code timeout}, or as soon as the machine is lost. */
  <T> CompletableFuture<T> callAgent(
      Duration timeout, Function<AgentClient, CompletableFuture<T>> request) {
    if (isLost()) {
      return CompletableFuture.failedFuture(createLossException());
    }
    CompletableFuture<T> reply =
        request.apply(client).orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
    Runnable abort = () -> reply.completeExceptionally(createLossException());
    pendingCallAborts.add(abort);
    return reply.whenComplete(
        (value, failure) -> {
          pendingCallAborts.remove(abort);
          if (failure != null) {
            recordFailedRequest();
          }
        });
  }

  boolean isLost() {
    return missedHeartbeats.get() > MAX_MISSED_HEARTBEATS;
  }

  /** Returns whether a trial may start here. */
  synchronized boolean isAvailable() {
    return !removed && remainingBackoff == 0 && missedHeartbeats.get() <= 1;
  }

  /** Returns whether the machine is unavailable, but will within seconds be available or lost. */
  synchronized boolean isUnsettled() {
    return !removed && !isAvailable() && !isLost() && remainingBackoff <= 1;
  }

  /** Returns whether the inventory no longer lists the machine. */
  boolean isRemoved() {
    return removed;
  }

  /** Returns whether the machine is removed and lost for good. It may serve another run by now. */
  boolean isReleased() {
    return released;
  }

  void markRemoved() {
    removed = true;
  }

  void markReleased() {
    released = true;
    markLost();
  }

  void markListed() {
    removed = false;
    released = false;
  }

  /** Returns empty during the short wait after a single failed request. */
  synchronized Optional<MachineStatus> findFailure() {
    if (missedHeartbeats.get() > 1) {
      return Optional.of(
          new MachineStatus(
              endpoint, MachineStatus.State.UNREACHABLE, "it does not answer heartbeats"));
    }
    return remainingBackoff > 1
        ? Optional.of(
            new MachineStatus(
                endpoint,
                MachineStatus.State.FAILING,
                "its agent failed an operation, so it gets no trials for a while"))
        : Optional.empty();
  }

  /**
   * A machine that fails every attempt is always idle, so without a backoff it would attract the
   * queued trials and use up their reruns.
   */
  synchronized void recordOutcome(boolean succeeded) {
    if (succeeded) {
      lastBackoff = 1;
    } else if (remainingBackoff <= 1) {
      lastBackoff = Math.min(lastBackoff * BACKOFF_FACTOR, MAX_BACKOFF_HEARTBEATS);
      remainingBackoff = lastBackoff;
    }
  }

  /** Returns true if this heartbeat makes the machine lost. */
  boolean recordHeartbeatSent() {
    if (missedHeartbeats.incrementAndGet() != MAX_MISSED_HEARTBEATS + 1) {
      return false;
    }
    pendingCallAborts.forEach(Runnable::run);
    return true;
  }

  /** Returns true if the machine was lost until this reply. */
  synchronized boolean recordHeartbeatReply() {
    remainingBackoff = Math.max(0, remainingBackoff - 1);
    int missedCount = missedHeartbeats.getAndSet(0);
    // missedCount includes the heartbeat of this reply.
    heartbeatsSinceOutage = missedCount > 2 ? 0 : heartbeatsSinceOutage + 1;
    if (++heartbeatsSinceReplacement >= RECENT_HEARTBEAT_COUNT) {
      recentReplacementCount = 0;
    }
    return missedCount > MAX_MISSED_HEARTBEATS;
  }

  synchronized void recordReplacement() {
    heartbeatsSinceReplacement = 0;
    recentReplacementCount++;
  }

  /**
   * Returns a value that is lowest for the machines that should take the next replacement of a
   * ledger node. A machine is the emptiest just after its own outage, and would take all of them.
   */
  synchronized int computeReplacementRank() {
    return recentReplacementCount / REPLACEMENT_BATCH_SIZE
        + (heartbeatsSinceOutage < RECENT_HEARTBEAT_COUNT ? 2 : 0);
  }

  void markLost() {
    missedHeartbeats.set(MAX_MISSED_HEARTBEATS + 1);
  }

  /** Keeps reruns off a machine that has just died and has not yet missed a heartbeat. */
  private synchronized void recordFailedRequest() {
    remainingBackoff = Math.max(1, remainingBackoff);
  }

  private IOException createLossException() {
    return new IOException("agent " + endpoint + " does not answer heartbeats");
  }
}
