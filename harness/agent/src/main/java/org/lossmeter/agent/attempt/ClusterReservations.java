package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.lossmeter.common.Endpoint;
import org.lossmeter.process.BlockingTasks;

/**
 * The {@link ClusterLock}s that one agent holds for attempts that have yet to start. Thread-safe.
 */
public final class ClusterReservations {
  /** Frees the cluster if the coordinator dies before it starts the attempt. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Map<Set<Endpoint>, ClusterLock> locks = new HashMap<>();

  /** Returns false if an attempt or another agent holds the lock of {@code nodes}. */
  public synchronized boolean tryReserve(List<Endpoint> nodes) throws IOException {
    cancelReservation(nodes);
    ClusterLock lock = new ClusterLock(nodes);
    if (!lock.tryAcquire()) {
      return false;
    }
    locks.put(Set.copyOf(nodes), lock);
    BlockingTasks.scheduleTask(
        "expiring the reservation of " + nodes, TIMEOUT, () -> expireReservation(nodes, lock));
    return true;
  }

  public synchronized void cancelReservation(List<Endpoint> nodes) throws IOException {
    takeLock(nodes).release();
  }

  public synchronized void cancelReservations() throws IOException {
    for (Set<Endpoint> nodes : List.copyOf(locks.keySet())) {
      cancelReservation(List.copyOf(nodes));
    }
  }

  /** Returns the reserved lock of {@code nodes}, or else one that is not yet acquired. */
  synchronized ClusterLock takeLock(List<Endpoint> nodes) {
    return Objects.requireNonNullElseGet(
        locks.remove(Set.copyOf(nodes)), () -> new ClusterLock(nodes));
  }

  private synchronized void expireReservation(List<Endpoint> nodes, ClusterLock lock)
      throws IOException {
    if (locks.remove(Set.copyOf(nodes), lock)) {
      lock.release();
    }
  }
}
