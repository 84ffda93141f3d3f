package org.lossmeter.failover.election;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.failover.NodeCommand;
import org.lossmeter.failover.detection.FailoverCause;
import org.lossmeter.failover.detection.PrimaryMonitor;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.TrialSettings;

/**
 * One attempt to give a term a primary: fences the nodes, collects the positions that they report
 * afterwards, and selects the primary and its replica set. Positions from probes are never used,
 * because an unfenced replica may still confirm writes to the old primary.
 */
public final class Election {
  private final long term;
  private final FailoverCause cause;
  private final List<String> nodes;
  private final FailoverSettings settings;
  private final @Nullable String oldPrimary;
  private final QuorumRule quorumRule;
  private final VotingRule votingRule;
  private final Set<String> contactedNodes = new HashSet<>();
  private final Set<String> failedNodes = new HashSet<>();
  private final Map<String, NodeStatus> reports = new HashMap<>();

  public Election(
      long term,
      FailoverCause cause,
      List<String> nodes,
      TrialSettings settings,
      @Nullable PrimaryMonitor oldPrimary,
      VotingRule votingRule) {
    this.term = term;
    this.cause = cause;
    this.nodes = nodes;
    this.settings = settings.failover();
    this.oldPrimary = oldPrimary == null ? null : oldPrimary.getNode();
    quorumRule = new QuorumRule(term, nodes, settings.replication(), oldPrimary);
    this.votingRule = votingRule;
  }

  public FailoverCause getCause() {
    return cause;
  }

  /** Returns the name of the rule that selects the primary. */
  public String getPolicyName() {
    return isResumption() ? "restart-as-primary" : settings.promotion().getLabel();
  }

  /** Returns the status that {@code node} reported once fenced, if it has. */
  public @Nullable NodeStatus findReport(String node) {
    return reports.get(node);
  }

  /**
   * Returns whether {@code status} shows that an earlier manager process used this term or a later
   * one. That process may have promoted a node, so this election must not.
   */
  public boolean isSupersededBy(NodeStatus status) {
    return status.term() > term
        || (status.term() == term && !contactedNodes.contains(status.node()));
  }

  /** A switchover stops the primary first, so that healthy replicas report equal positions. */
  public boolean mayFence(String node, Predicate<String> responsive) {
    return !reports.containsKey(node)
        && (oldPrimary == null || node.equals(oldPrimary) || !isAwaited(oldPrimary, responsive));
  }

  public NodeCommand.Fence startFence(String node) {
    contactedNodes.add(node);
    return new NodeCommand.Fence(node, term);
  }

  /** Records the reply to {@code command}. A restart voids the node's earlier report. */
  public void recordReply(NodeCommand command, NodeStatus status) {
    NodeStatus report = reports.get(command.node());
    if (isOwnFence(command)) {
      reports.put(command.node(), status);
    } else if (report != null && !report.processIdentity().equals(status.processIdentity())) {
      reports.remove(command.node());
      failedNodes.add(command.node());
    }
  }

  public void recordFailure(NodeCommand command) {
    if (isOwnFence(command)) {
      failedNodes.add(command.node());
    }
  }

  /** Returns the promotion, or null while more nodes must report. */
  public NodeCommand.@Nullable Promote decidePromotion(Predicate<String> responsive) {
    List<String> fenced = nodes.stream().filter(reports::containsKey).toList();
    List<NodeStatus> candidates = selectCandidates(fenced.stream().map(reports::get).toList());
    if (candidates.isEmpty() || nodes.stream().anyMatch(node -> isAwaited(node, responsive))) {
      return null;
    }
    // A tie goes to the first candidate that is not the old primary.
    Comparator<NodeStatus> ranking =
        createRanking().thenComparing(status -> !status.node().equals(oldPrimary));
    String winner = candidates.stream().max(ranking).orElseThrow().node();
    return new NodeCommand.Promote(
        winner, term, selectReplicaSet(winner, fenced), settings.applyBacklog());
  }

  /** Every responsive node gets one chance to report, except a failed primary, which may hang. */
  private boolean isAwaited(String node, Predicate<String> responsive) {
    return !reports.containsKey(node)
        && !failedNodes.contains(node)
        && !isFailedPrimary(node)
        && (contactedNodes.contains(node) || responsive.test(node));
  }

  /** The old primary is a candidate only if the other nodes may lack an acknowledged write. */
  private List<NodeStatus> selectCandidates(List<NodeStatus> fenced) {
    if (isResumption()) {
      return fenced.stream().filter(status -> status.node().equals(oldPrimary)).toList();
    }
    List<NodeStatus> replicas =
        fenced.stream()
            .filter(status -> votingRule.isTrusted(status) && !status.node().equals(oldPrimary))
            .toList();
    if (isSufficient(replicas, replicas.size())) {
      return replicas;
    }
    // Once every node has reported, no other copy of a write exists, so restarted nodes vote too.
    boolean allReported = fenced.size() == nodes.size();
    List<NodeStatus> voters =
        fenced.stream()
            .filter(status -> allReported ? !status.diskIncomplete() : votingRule.isTrusted(status))
            .toList();
    if (!isSufficient(voters, allReported ? nodes.size() : voters.size())) {
      return List.of();
    }
    return fenced.stream()
        .filter(status -> voters.contains(status) || (allReported && hasNewerLog(status, voters)))
        .toList();
  }

  /**
   * A node without a vote may hold the only copy of a write whose other holder has an old disk. A
   * linear log that is newer than every voter's contains each acknowledged write that they have.
   */
  private static boolean hasNewerLog(NodeStatus status, List<NodeStatus> voters) {
    return status.linearLog() != null
        && voters.stream().allMatch(voter -> status.received().compareTo(voter.received()) > 0);
  }

  private boolean isSufficient(List<NodeStatus> voters, int fenceCount) {
    return settings.requireQuorum()
        ? quorumRule.isSatisfiedBy(voters, fenceCount)
        : !voters.isEmpty();
  }

  private Comparator<NodeStatus> createRanking() {
    return switch (settings.promotion()) {
      case MOST_RECEIVED -> Comparator.comparing(NodeStatus::received);
      case MOST_APPLIED -> Comparator.comparing(NodeStatus::applied);
      case FIRST_REACHABLE -> Comparator.comparingInt(status -> -nodes.indexOf(status.node()));
    };
  }

  /**
   * Sync replication waits for the whole set, so it holds only the nodes most likely to answer. It
   * is never empty, because the primary would then acknowledge writes alone.
   */
  private List<String> selectReplicaSet(String winner, List<String> fenced) {
    Predicate<String> healthy = node -> !isFailedPrimary(node);
    return Stream.<Predicate<String>>of(
            healthy.and(fenced::contains), fenced::contains, healthy, node -> true)
        .map(
            condition ->
                nodes.stream().filter(condition.and(node -> !node.equals(winner))).toList())
        .filter(replicas -> !replicas.isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private boolean isFailedPrimary(String node) {
    return node.equals(oldPrimary) && cause != FailoverCause.SWITCHOVER;
  }

  private boolean isResumption() {
    return cause == FailoverCause.RESTARTED
        && settings.restartAsPrimary()
        && !failedNodes.contains(oldPrimary);
  }

  private boolean isOwnFence(NodeCommand command) {
    return command instanceof NodeCommand.Fence fence && fence.term() == term;
  }
}
