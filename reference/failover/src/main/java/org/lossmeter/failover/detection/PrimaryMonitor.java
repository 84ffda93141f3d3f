package org.lossmeter.failover.detection;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;

/**
 * What the probes have shown about the primary of one term: its role, process and fsync progress.
 */
public final class PrimaryMonitor {
  private final String node;
  private final long term;
  private final ActiveClock clock;
  private final long startNanos;
  private final Set<String> followers = new HashSet<>();
  private List<String> replicaSet;
  private @Nullable String processIdentity;
  private @Nullable Position synced;
  private long roleConfirmedNanos;
  private long syncProgressNanos;
  private boolean serving;
  private boolean restarted;

  /** {@code replicaSet} is empty if it is unknown. */
  public PrimaryMonitor(String node, long term, List<String> replicaSet, ActiveClock clock) {
    this.node = node;
    this.term = term;
    this.replicaSet = replicaSet;
    this.clock = clock;
    startNanos = clock.getNanos();
    roleConfirmedNanos = startNanos;
    syncProgressNanos = startNanos;
  }

  public String getNode() {
    return node;
  }

  public long getTerm() {
    return term;
  }

  /** Returns the term's replica set, or an empty list if it is unknown. */
  public List<String> getReplicaSet() {
    return replicaSet;
  }

  /**
   * Returns the nodes that may replicate from this primary. An operator may add any of them to the
   * replica set between two probes.
   */
  public Set<String> getFollowers() {
    return Collections.unmodifiableSet(followers);
  }

  public void recordFollower(String follower) {
    followers.add(follower);
  }

  /** Returns whether the node's latest status showed it as the primary of this term. */
  public boolean isServing() {
    return serving;
  }

  public boolean hasRestarted() {
    return restarted;
  }

  public boolean isOlderThan(Duration age) {
    return clock.hasElapsed(startNanos, age);
  }

  /** Records a status of the monitored node. */
  public void recordStatus(NodeStatus status) {
    restarted |= processIdentity != null && !processIdentity.equals(status.processIdentity());
    serving = status.primary() && status.term() == term;
    if (!serving) {
      return;
    }
    processIdentity = status.processIdentity();
    if (!status.replicaSet().isEmpty()) {
      replicaSet = status.replicaSet();
    }
    roleConfirmedNanos = clock.getNanos();
    if (!status.synced().equals(synced) || status.synced().offset() >= status.received().offset()) {
      syncProgressNanos = roleConfirmedNanos;
    }
    synced = status.synced();
  }

  /**
   * Returns which timeout the primary has exceeded, or null if none.
   *
   * @param responsive whether the node currently answers probes
   * @param syncTimeout how long unsynced records may wait without any fsync progress
   */
  public @Nullable FailoverCause detectFailure(
      boolean responsive, Duration detectionTimeout, Duration syncTimeout) {

    if (clock.hasElapsed(roleConfirmedNanos, detectionTimeout)) {
      return responsive ? FailoverCause.NO_PRIMARY : FailoverCause.UNREACHABLE;
    }
    return roleConfirmedNanos - syncProgressNanos >= syncTimeout.toNanos()
        ? FailoverCause.FSYNC_STALLED
        : null;
  }
}
