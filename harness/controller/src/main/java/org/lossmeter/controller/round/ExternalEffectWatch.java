package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.settings.FailoverSettings;

/**
 * Follows the load from the marker of an external step until its effect, which an operator or a
 * slow hook causes at an unknown later time.
 */
final class ExternalEffectWatch {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** Exceeds the timeout of one status request. */
  static final long MAX_SAMPLE_GAP_MILLIS = 1_500;

  private final TrialContext context;
  private final Map<String, NodeState> initialStates;
  private final NavigableMap<Long, LoadObservation> samples;

  private final Set<Long> stalledSampleMillis = new HashSet<>();
  private final long markerMillis;
  private final ReplicaContact contact = new ReplicaContact();
  private final UnconfirmedCommitWatch unconfirmedCommits;

  /** The last sample after which every node was seen in its initial state. */
  private long unchangedMillis;

  /** Whether another tool has counted as electing since before the marker. */
  private boolean earlierElection;

  private boolean heartbeatEnabled;
  private boolean heartbeatPending;
  private boolean heartbeatSent;
  private @Nullable Change change;
  private @Nullable Long lastSampleMillis;

  private record NodeState(boolean primary, long term, String processIdentity) {}

  /** The first observation after {@code unchangedMillis}. An election may change no node. */
  private record Change(long millis, List<String> nodes) {}

  /**
   * Adds its own to {@code samples}, whose last element holds the counters at the step's marker.
   */
  ExternalEffectWatch(TrialContext context, NavigableMap<Long, LoadObservation> samples) {
    this.context = context;
    this.initialStates = getNodeStates();
    this.samples = samples;
    this.markerMillis = samples.lastKey();
    this.unchangedMillis = markerMillis;
    this.unconfirmedCommits = new UnconfirmedCommitWatch(context);
    this.earlierElection =
        !context.getFailoverSettings().hasBuiltinManager()
            && context.monitor().isElectionUnderWay();
    recordStall(markerMillis);
  }

  /** {@code mayPartition} is whether the step can partition the primary at an unknown time. */
  void startSampling(boolean mayPartition) {
    // The built-in manager's detection timeout is known, so its election dates the partition.
    heartbeatEnabled = mayPartition && !context.getFailoverSettings().hasBuiltinManager();
    context.timers().repeatInBackground(SAMPLE_INTERVAL, this::takeSample);
  }

  private CompletableFuture<Boolean> takeSample() {
    return context.workers().observeLoad().thenCompose(this::probeAndRecord);
  }

  private CompletableFuture<Boolean> probeAndRecord(LoadObservation sample) {
    recordStall(sample.millis());
    LoadInterval interval = new LoadInterval(samples.lastEntry().getValue(), sample);
    if (change == null
        && lastSampleMillis == null
        && LoadRules.hasAckShortfall(
            interval.countIncrease(LoadObservation::countAcknowledged), interval)) {
      sendHeartbeat();
    }
    return context.monitor().probeReachableNodes().thenApply(unused -> recordSample(sample));
  }

  private void recordStall(long sampleMillis) {
    if (context.workers().getHistory().areRepliesStalled()) {
      stalledSampleMillis.add(sampleMillis);
    }
  }

  /** Returns whether no client could receive an ack when {@code step} took effect, or later. */
  boolean wereRepliesStalled(StepObservation step) {
    long effectSampleMillis = Objects.requireNonNull(samples.floorKey(findEffectMillis(step)));
    return stalledSampleMillis.stream().anyMatch(millis -> millis >= effectSampleMillis);
  }

  /** Must precede the next injection, whose effect is not that of this step. */
  void stopSampling() {
    lastSampleMillis = Objects.requireNonNullElse(lastSampleMillis, samples.lastKey());
  }

  /** Returns when {@code step} took effect, within the sampled time. Ends the sampling. */
  long findEffectMillis(StepObservation step) {
    stopSampling();
    return Math.max(
        markerMillis,
        Math.min(estimateEffectMillis(step), Objects.requireNonNull(lastSampleMillis)));
  }

  /** Where the observations leave a choice, the result is the latest possible time. */
  private long estimateEffectMillis(StepObservation step) {
    long confirmationMillis = Objects.requireNonNullElse(step.endMillis(), Long.MAX_VALUE);
    if (change == null) {
      return confirmationMillis;
    }
    if (change.millis() - unchangedMillis > MAX_SAMPLE_GAP_MILLIS) {
      return Objects.requireNonNullElse(samples.ceilingKey(change.millis()), Long.MAX_VALUE);
    }
    return Collections.disjoint(change.nodes(), step.targets())
        ? estimatePartitionMillis(confirmationMillis)
        // The tool may have fenced a target that the step had partitioned.
        : findIsolationMillis();
  }

  /** Returns since when the replicas were seen to confirm or receive nothing until the change. */
  private long findIsolationMillis() {
    long waitStartMillis = unconfirmedCommits.findWaitStartMillis(unchangedMillis);
    // An adapter without a heartbeat may report the applied position as the received one.
    return heartbeatSent && initialStates.size() == context.plan().settings().database().nodes()
        ? Math.min(waitStartMillis, contact.getUndeliveredMillis())
        : waitStartMillis;
  }

  private long estimatePartitionMillis(long confirmationMillis) {
    FailoverSettings failover = context.getFailoverSettings();
    // Replicas can go on receiving the log while their confirmations are dropped.
    long unconfirmedMillis = findIsolationMillis();
    // The ack of an earlier commit can arrive after the partition has begun.
    long lastAckMillis = Math.min(findLastAckMillis(), unconfirmedMillis);
    long inferredMillis =
        Math.max(
            Math.min(contact.getLastMillis(), unconfirmedMillis),
            LoadRules.estimatePartitionMillis(
                lastAckMillis,
                confirmationMillis,
                unchangedMillis,
                failover.detectionTimeout().toMillis()));
    if (failover.hasBuiltinManager()) {
      return inferredMillis;
    }
    // Another tool can react sooner than failover.detection_timeout states, so an observation must
    // show the partition: a waiting commit, an undelivered heartbeat, or a confirmation of the step
    // that no acks followed.
    long observedMillis =
        lastAckMillis - confirmationMillis <= LoadRules.MAX_IDLE_MILLIS
            ? Math.min(confirmationMillis, unconfirmedMillis)
            : unconfirmedMillis;
    return Math.max(inferredMillis, observedMillis);
  }

  /** Returns the time of the last sample that an ack followed before the change. */
  private long findLastAckMillis() {
    long ackCount = Objects.requireNonNull(samples.get(unchangedMillis)).countAcknowledged();
    return samples.headMap(unchangedMillis).values().stream()
        .filter(sample -> sample.countAcknowledged() < ackCount)
        .mapToLong(LoadObservation::millis)
        .reduce(0, Math::max);
  }

  /** Returns whether the sampling is over. */
  private boolean recordSample(LoadObservation sample) {
    if (lastSampleMillis != null) {
      return true;
    }
    boolean idle = sample.countAcknowledged() == samples.lastEntry().getValue().countAcknowledged();
    samples.putIfAbsent(sample.millis(), sample);
    Map<String, NodeState> states = getNodeStates();
    List<String> changedNodes =
        initialStates.keySet().stream()
            .filter(node -> !Objects.equals(initialStates.get(node), states.get(node)))
            .toList();
    earlierElection &= context.monitor().isElectionUnderWay();
    if (changedNodes.isEmpty() && (earlierElection || !context.monitor().isElectionObserved())) {
      unchangedMillis = sample.millis();
      contact.recordSample(sample.millis(), context.monitor().listStatuses());
      if (idle) {
        unconfirmedCommits.queryPrimary();
      }
      change = null;
    } else if (change == null) {
      change = new Change(context.clock().getMillis(), changedNodes);
    }
    return false;
  }

  /** Without traffic, the positions of an idle primary equal those of a partitioned one. */
  private void sendHeartbeat() {
    List<NodeStatus> primaries =
        context.monitor().listStatuses().stream().filter(NodeStatus::primary).toList();
    if (!heartbeatEnabled || heartbeatPending || primaries.size() != 1) {
      return;
    }
    heartbeatPending = true;
    context
        .timers()
        .awaitReply(
            context.cluster().sendHeartbeat(primaries.get(0).node()),
            UnconfirmedCommitWatch.QUERY_TIMEOUT)
        .whenComplete(
            (unused, failure) -> {
              heartbeatPending = false;
              heartbeatSent |= failure == null;
            });
  }

  private Map<String, NodeState> getNodeStates() {
    return context.monitor().listStatuses().stream()
        .collect(
            Collectors.toMap(
                NodeStatus::node,
                status ->
                    new NodeState(status.primary(), status.term(), status.processIdentity())));
  }
}
