package org.lossmeter.failover;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Terms;
import org.lossmeter.failover.detection.ActiveClock;
import org.lossmeter.failover.detection.ClusterView;
import org.lossmeter.failover.detection.FailoverCause;
import org.lossmeter.failover.detection.PrimaryMonitor;
import org.lossmeter.failover.election.Election;
import org.lossmeter.failover.election.VotingRule;
import org.lossmeter.settings.TrialSettings;

/**
 * The failover manager's decisions: probes the nodes, detects a failed or missing primary, fences,
 * promotes, and repoints every node that does not follow the current primary.
 *
 * <p>Performs no I/O and reads no clock, so equal calls give equal output. Each node has at most
 * one command in flight, which keeps its statuses in order. {@code nowNanos} is monotonic time. Not
 * thread-safe.
 */
public final class FailoverStateMachine {
  private static final Duration MIN_TICK_INTERVAL = Duration.ofMillis(1);
  private static final Duration MAX_TICK_INTERVAL = Duration.ofMillis(200);
  private static final int TICKS_PER_DETECTION_TIMEOUT = 15;

  /** Receives the state machine's actions. Its methods must not call the state machine. */
  public interface Output {
    /** Starts {@code command}, which must end in one call of handleReply or handleFailure. */
    void sendCommand(NodeCommand command);

    /** Records an event; see {@link EventKinds}. */
    void recordEvent(String kind, String node, Map<String, String> details);
  }

  private record RepointAttempt(long term, long startNanos) {}

  private record UnconfirmedPromotion(NodeCommand.Promote command, String policyName) {}

  private final List<String> nodes;
  private final TrialSettings settings;
  private final String positionUnit;
  private final Output output;
  private final Duration detectionTimeout;
  private final ActiveClock clock;
  private final ClusterView cluster;
  private final VotingRule votingRule;
  private final Set<String> busyNodes = new HashSet<>();
  private final Map<String, Long> commandStartNanos = new HashMap<>();

  /** The status of each node whose last command returned one. Any other node is probed first. */
  private final Map<String, NodeStatus> currentStatuses = new HashMap<>();

  private final Map<String, RepointAttempt> repointAttempts = new HashMap<>();
  private @Nullable Election election;
  private @Nullable UnconfirmedPromotion unconfirmedPromotion;
  private boolean promoting;

  /**
   * @param nodes the database nodes, in the order that breaks ties between candidates
   * @param positionUnit what the offset of a position counts, for events
   */
  public FailoverStateMachine(
      List<String> nodes, TrialSettings settings, String positionUnit, Output output) {
    this.nodes = List.copyOf(nodes);
    this.settings = settings;
    this.positionUnit = positionUnit;
    this.output = output;
    detectionTimeout = settings.failover().detectionTimeout();
    clock = new ActiveClock(getTickInterval().multipliedBy(2));
    cluster = new ClusterView(this.nodes, settings, clock);
    votingRule = new VotingRule(settings);
  }

  /** Returns how often {@link #handleTick} must be called. Longer gaps count as a pause. */
  public Duration getTickInterval() {
    long intervalNanos = detectionTimeout.toNanos() / TICKS_PER_DETECTION_TIMEOUT;
    return Duration.ofNanos(
        Math.max(
            MIN_TICK_INTERVAL.toNanos(), Math.min(intervalNanos, MAX_TICK_INTERVAL.toNanos())));
  }

  /** Checks the timeouts, and probes every node that has no command in flight. */
  public void handleTick(long nowNanos) {
    clock.advanceTo(nowNanos);
    advanceState();
    nodes.forEach(this::probeIfIdle);
  }

  /** Handles the success of {@code command}; {@code status} is null for a promote or repoint. */
  public void handleReply(NodeCommand command, @Nullable NodeStatus status, long nowNanos) {
    clock.advanceTo(nowNanos);
    finishCommand(command);
    if (status != null) {
      recordStatus(command, status);
    }
    advanceState();
  }

  /** Handles the failure or timeout of {@code command}, which may still have taken effect. */
  public void handleFailure(NodeCommand command) {
    finishCommand(command);
    if (election != null) {
      election.recordFailure(command);
    }
    advanceState();
  }

  /**
   * Starts to replace the primary, unless a failover is already in progress.
   *
   * @throws IllegalStateException if no node has reported a term yet
   */
  public void requestSwitchover() {
    if (cluster.getHighestTerm() == 0) {
      throw new IllegalStateException("Cannot switch over: no database node has reported a term");
    }
    if (election == null && !promoting) {
      startElection(FailoverCause.SWITCHOVER);
      advanceState();
    }
  }

  private void finishCommand(NodeCommand command) {
    busyNodes.remove(command.node());
    currentStatuses.remove(command.node());
    if (command instanceof NodeCommand.Promote promote) {
      // Whatever the reply was, the probes decide: they confirm the role or lead to a new term.
      promoting = false;
      cluster.recordPrimary(promote.node(), promote.term(), promote.replicas());
      probeIfIdle(promote.node());
    }
  }

  private void recordStatus(NodeCommand command, NodeStatus status) {
    currentStatuses.put(command.node(), status);
    if (command instanceof NodeCommand.Probe) {
      cluster.recordProbeDuration(
          command.node(),
          clock.getNanos() - Objects.requireNonNull(commandStartNanos.get(command.node())));
    }
    cluster.recordStatus(status);
    votingRule.recordStatus(status);
    if (election != null && election.isSupersededBy(status)) {
      startElection(election.getCause());
    } else if (election != null) {
      election.recordReply(command, status);
    }
    if (unconfirmedPromotion != null
        && status.primary()
        && status.node().equals(unconfirmedPromotion.command().node())
        && status.term() == unconfirmedPromotion.command().term()) {
      output.recordEvent(
          EventKinds.PROMOTION,
          status.node(),
          Map.of(
              "term", Long.toString(status.term()), "policy", unconfirmedPromotion.policyName()));
      unconfirmedPromotion = null;
    }
  }

  private void advanceState() {
    if (promoting) {
      return;
    }
    if (election == null) {
      detectFailure();
    }
    if (election != null) {
      advanceElection(election);
    } else {
      repointStaleNodes();
    }
  }

  private void detectFailure() {
    FailoverCause cause = cluster.detectFailure();
    if (cause != null) {
      PrimaryMonitor primary = cluster.getLatestPrimary();
      output.recordEvent(
          EventKinds.FAILURE_DETECTED,
          primary == null ? "" : primary.getNode(),
          Map.of(
              "term",
              Long.toString(cluster.getHighestTerm()),
              "cause",
              cause.name().toLowerCase(Locale.ROOT)));
      startElection(cause);
    }
  }

  private void startElection(FailoverCause cause) {
    election =
        new Election(
            cluster.allocateTerm(), cause, nodes, settings, cluster.getLatestPrimary(), votingRule);
  }

  private void advanceElection(Election current) {
    NodeCommand.Promote promote = current.decidePromotion(cluster::isResponsive);
    if (promote == null) {
      for (String node : nodes) {
        if (findIdleStatus(node) != null && current.mayFence(node, cluster::isResponsive)) {
          sendCommand(current.startFence(node));
        }
      }
    } else if (!busyNodes.contains(promote.node())) {
      nodes.forEach(node -> recordCandidate(node, promote.term(), current.findReport(node)));
      election = null;
      promoting = true;
      unconfirmedPromotion = new UnconfirmedPromotion(promote, current.getPolicyName());
      sendCommand(promote);
    }
  }

  private void recordCandidate(String node, long term, @Nullable NodeStatus report) {
    if (report == null) {
      output.recordEvent(
          EventKinds.CANDIDATE_UNREACHABLE, node, Map.of("term", Long.toString(term)));
    } else {
      output.recordEvent(
          EventKinds.CANDIDATE_POSITION,
          node,
          Map.of(
              "term",
              Long.toString(term),
              "received",
              Long.toString(report.received().offset()),
              "applied",
              Long.toString(report.applied().offset()),
              "unit",
              positionUnit));
    }
  }

  private void repointStaleNodes() {
    PrimaryMonitor primary = cluster.findServingPrimary();
    // Early in term 1, whoever initializes the cluster is still attaching the replicas.
    if (primary == null
        || (primary.getTerm() == Terms.FIRST && !primary.isOlderThan(detectionTimeout))) {
      return;
    }
    for (String node : nodes) {
      if (!node.equals(primary.getNode()) && needsRepoint(node, primary)) {
        cluster.recordFollower(node);
        repointAttempts.put(node, new RepointAttempt(primary.getTerm(), clock.getNanos()));
        sendCommand(new NodeCommand.Repoint(node, primary.getTerm(), primary.getNode()));
      }
    }
  }

  private boolean needsRepoint(String node, PrimaryMonitor primary) {
    NodeStatus status = findIdleStatus(node);
    if (status == null
        || (status.term() == primary.getTerm() && primary.getNode().equals(status.upstream()))) {
      return false;
    }
    // The node may have forgotten that it helped to depose this primary.
    if (!votingRule.isTrusted(status) && !cluster.isLatestTermKnown(nodes.size())) {
      return false;
    }
    // A repeated repoint would interrupt a node that is still connecting.
    RepointAttempt attempt = repointAttempts.get(node);
    return attempt == null
        || attempt.term() < primary.getTerm()
        || clock.hasElapsed(attempt.startNanos(), detectionTimeout.dividedBy(3));
  }

  private @Nullable NodeStatus findIdleStatus(String node) {
    return busyNodes.contains(node) ? null : currentStatuses.get(node);
  }

  private void probeIfIdle(String node) {
    if (!busyNodes.contains(node)) {
      sendCommand(new NodeCommand.Probe(node));
    }
  }

  private void sendCommand(NodeCommand command) {
    busyNodes.add(command.node());
    commandStartNanos.put(command.node(), clock.getNanos());
    output.sendCommand(command);
  }
}
