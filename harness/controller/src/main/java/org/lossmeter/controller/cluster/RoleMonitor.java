package org.lossmeter.controller.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.control.PromotionCondition;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.rules.trial.PrimaryTimeline;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Role;

/**
 * Polls each database node independently, and records every change of its role. Time in which no
 * controller ran is recorded as {@link NodeRole#UNOBSERVED}.
 */
public final class RoleMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** A longer interval between two of this monitor's tasks means that its process was stopped. */
  private static final long GAP_MILLIS = 1_000;

  /**
   * A long wait tells a replacement controller this often that the roles are still being observed.
   */
  private static final long SAVE_INTERVAL_MILLIS = 5_000;

  private final ClusterPort cluster;
  private final Timers timers;
  private final LoadClock clock;
  private final RoleLog roleLog;
  private final boolean nodesReportTerms;
  private final Duration settleTime;
  private final List<NodeState> nodes;
  private boolean toolElecting;
  private long lastTaskMillis;
  private long lastSaveMillis;
  private long lastGapEndMillis;
  private long requestCount;
  private boolean running;

  private static final class NodeState {
    final String name;
    NodeRole role = NodeRole.UNOBSERVED;
    @Nullable NodeStatus status;
    long lastReplyMillis;

    /** The results of requests with a lower number are out of date. */
    long minRequestNumber;

    NodeState(String name) {
      this.name = name;
    }
  }

  public RoleMonitor(
      AttemptPlan plan, ClusterPort cluster, Timers timers, LoadClock clock, ControllerLog log) {
    this.cluster = cluster;
    this.timers = timers;
    this.clock = clock;
    this.roleLog = new RoleLog(log);
    this.settleTime = plan.settings().failover().settleTime();
    this.nodesReportTerms = plan.settings().failover().hasBuiltinManager();
    this.nodes =
        plan.getProcesses(Role.DATABASE).stream().map(node -> new NodeState(node.name())).toList();
  }

  /**
   * Requires a running clock. {@code takeover} is true if an earlier controller finished set-up,
   * and {@code gapMeasured} if the clock includes the time since its exit.
   */
  public void startPolling(List<NodeStatus> setupStatuses, boolean takeover, boolean gapMeasured) {
    long observedMillis =
        roleLog.recoverObservations(
            setupStatuses.stream().map(status -> createObservation(0, status, false)).toList());
    running = true;
    lastTaskMillis = clock.getMillis();
    if (takeover) {
      recordGap(observedMillis, !gapMeasured);
    }
    nodes.forEach(node -> repeatTask(() -> probeNode(node)));
    if (!nodesReportTerms) {
      repeatTask(this::pollFailoverTool);
    }
    repeatTask(
        () -> {
          detectGap();
          if (roleLog.isBatchDue()) {
            saveObservations();
          }
          return Futures.createCompleted();
        });
  }

  /** Ends the observation, and returns all of it. */
  public List<RoleObservation> stopPolling() {
    running = false;
    return listObservations();
  }

  public List<RoleObservation> listObservations() {
    return roleLog.listObservations();
  }

  /**
   * Records in the ledger that the roles were observed until now. Returns the number of
   * observations in it.
   */
  public CompletableFuture<Integer> saveObservations() {
    detectGap();
    lastSaveMillis = lastTaskMillis;
    int observationCount = roleLog.countObservations();
    CompletableFuture<?> decision = roleLog.saveBatch(lastTaskMillis);
    timers.superviseTask(decision);
    return decision.thenApply(unused -> observationCount);
  }

  /** Makes the history begin with the state after {@code observationCount} observations. */
  public void startRound(int observationCount) {
    roleLog.startRound(observationCount);
  }

  public RoleHistory getHistory() {
    detectGap();
    return roleLog.getHistory();
  }

  /** Returns the primaries of the current round from {@code fromMillis} until now. */
  public PrimaryTimeline getTimeline(long fromMillis) {
    detectGap();
    return roleLog.getTimeline(fromMillis);
  }

  /** Returns the promotion of each node that is writable now. */
  public List<RoleObservation> listPrimaries() {
    return getHistory().listPrimaries(Long.MAX_VALUE);
  }

  /** Returns the latest reply of each reachable node. */
  public List<NodeStatus> listStatuses() {
    return nodes.stream().map(node -> node.status).filter(Objects::nonNull).toList();
  }

  /** Returns the nodes whose latest status request failed. */
  public List<String> listUnreachableNodes() {
    return nodes.stream()
        .filter(node -> node.role == NodeRole.UNREACHABLE)
        .map(node -> node.name)
        .toList();
  }

  public boolean hasRepliedAfter(String node, long millis) {
    return getLastReplyMillis(node) > millis;
  }

  /** Returns 0 before the first reply of {@code node}. */
  public long getLastReplyMillis(String node) {
    return nodes.stream()
        .filter(state -> state.name.equals(node))
        .mapToLong(state -> state.lastReplyMillis)
        .findFirst()
        .orElse(0);
  }

  public boolean isElectionUnderWay() {
    return nodesReportTerms ? NodeStatus.hasTermWithoutPrimary(listStatuses()) : toolElecting;
  }

  long getLastChangeMillis() {
    detectGap();
    return Math.max(roleLog.getLastChangeMillis(), lastGapEndMillis);
  }

  /** See {@link PrimaryTimeline#findElectedPrimary}. */
  public Optional<RoleObservation> findElectedPrimary(long afterMillis) {
    return getTimeline(Long.MIN_VALUE).findElectedPrimary(afterMillis, nodesReportTerms);
  }

  /** Describes the next result of {@link #findElectedPrimary} to a process without the history. */
  public PromotionCondition describeNextPromotion() {
    List<RoleObservation> promotions = getHistory().listPromotions(Long.MIN_VALUE, Long.MAX_VALUE);
    if (nodesReportTerms) {
      return new PromotionCondition(
          nodes.stream().map(node -> node.name).toList(),
          promotions.stream().mapToLong(RoleObservation::term).max().orElse(0) + 1);
    }
    Map<String, NodeRole> roleByNode = new TreeMap<>();
    listObservations().stream()
        .filter(
            observed -> observed.role() == NodeRole.PRIMARY || observed.role() == NodeRole.REPLICA)
        .forEach(observed -> roleByNode.put(observed.node(), observed.role()));
    roleByNode.values().removeIf(NodeRole.PRIMARY::equals);
    getTimeline(Long.MIN_VALUE)
        .findCurrentPrimary()
        .ifPresent(current -> roleByNode.remove(current.node()));
    return new PromotionCondition(List.copyOf(roleByNode.keySet()), 0);
  }

  /** Completes once the history holds the result of a new request to the node {@code name}. */
  public CompletableFuture<Void> probeNamedNode(String name) {
    return Futures.awaitAll(
        nodes.stream().filter(node -> node.name.equals(name)).map(this::probeNode));
  }

  /** Completes once the history holds the result of a new request to every node. */
  public CompletableFuture<Void> probeAllNodes() {
    return Futures.awaitAll(nodes.stream().map(this::probeNode));
  }

  /** Like {@link #probeAllNodes}, without waiting for nodes that are known to be unreachable. */
  public CompletableFuture<Void> probeReachableNodes() {
    return Futures.awaitAll(
        nodes.stream().filter(node -> node.role != NodeRole.UNREACHABLE).map(this::probeNode));
  }

  /**
   * Like {@link #probeReachableNodes}, without the node {@code excludedName}. The unreachable
   * nodes' late replies to earlier requests are discarded, because their status may be out of date.
   */
  public CompletableFuture<Void> probeOtherNodes(String excludedName) {
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (NodeState node : nodes) {
      if (node.role == NodeRole.UNREACHABLE) {
        node.minRequestNumber = requestCount + 1;
      } else if (!node.name.equals(excludedName)) {
        probes.add(probeNode(node));
      }
    }
    return Futures.awaitAll(probes.stream());
  }

  /**
   * Returns whether {@code condition} held within {@code timeout}. A gap in the observations
   * restarts the timeout.
   */
  public CompletableFuture<Boolean> waitUntil(Duration timeout, BooleanSupplier condition) {
    return waitWhileObserved(timeout::toMillis, condition);
  }

  /**
   * Like {@link #waitUntil}, but the time after {@code fromMillis} in which the current roles were
   * observed before a gap counts too, so that repeated takeovers cannot prolong the wait for ever.
   * After a gap, the cluster still gets the time to settle.
   *
   * @param elapsed the part of {@code timeout} that has passed since the last gap
   */
  public CompletableFuture<Boolean> waitAcrossGaps(
      long fromMillis, Duration timeout, Duration elapsed, BooleanSupplier condition) {
    long minMillis =
        Math.min(timeout.toMillis(), settleTime.plus(STATUS_TIMEOUT.multipliedBy(2)).toMillis());
    long startMillis = clock.getMillis();
    return waitWhileObserved(
        () ->
            Math.max(minMillis, timeout.toMillis() - roleLog.measureUnchangedBeforeGap(fromMillis))
                - (lastGapEndMillis > startMillis ? 0 : elapsed.toMillis()),
        condition);
  }

  private CompletableFuture<Boolean> waitWhileObserved(
      LongSupplier timeoutMillis, BooleanSupplier condition) {
    long startMillis = clock.getMillis();
    return timers
        .waitUntil(
            () -> {
              detectGap();
              if (lastTaskMillis - Math.max(startMillis, lastSaveMillis) > SAVE_INTERVAL_MILLIS) {
                saveObservations();
              }
              return condition.getAsBoolean()
                  || lastTaskMillis - Math.max(startMillis, lastGapEndMillis)
                      >= timeoutMillis.getAsLong();
            })
        .thenApply(unused -> condition.getAsBoolean());
  }

  private void repeatTask(Supplier<CompletableFuture<?>> task) {
    timers.superviseTask(
        timers.pollUntil(
            POLL_INTERVAL,
            () ->
                running
                    ? task.get().thenApply(unused -> false)
                    : CompletableFuture.completedFuture(true)));
  }

  /** An unreachable tool counts as electing, because nothing shows that it is not. */
  private CompletableFuture<?> pollFailoverTool() {
    long requestMillis = clock.getMillis();
    return timers
        .awaitReply(cluster.isElectionUnderWay(), STATUS_TIMEOUT)
        .handle((electing, failure) -> Optional.ofNullable(electing))
        .thenAccept(
            reply -> {
              detectGap();
              if (requestMillis >= lastGapEndMillis) {
                toolElecting = reply.orElse(true);
                recordChanges();
              }
            });
  }

  /** Records the node as unreachable at the timeout, and records a later reply all the same. */
  private CompletableFuture<?> probeNode(NodeState node) {
    detectGap();
    long requestNumber = ++requestCount;
    CompletableFuture<NodeStatus> reply = cluster.getStatus(node.name);
    return timers
        .awaitReply(reply, STATUS_TIMEOUT)
        .handle(
            (status, failure) -> {
              recordStatus(node, requestNumber, status);
              if (!reply.isDone()) {
                reply.thenAccept(lateStatus -> recordStatus(node, requestNumber, lateStatus));
              }
              return true;
            });
  }

  private void recordStatus(NodeState node, long requestNumber, @Nullable NodeStatus status) {
    detectGap();
    if (requestNumber >= node.minRequestNumber) {
      node.minRequestNumber = requestNumber;
      node.status = status;
      node.lastReplyMillis = status == null ? node.lastReplyMillis : lastTaskMillis;
      node.role = status == null ? NodeRole.UNREACHABLE : getRole(status);
      recordChanges();
    }
  }

  /** Whether a node is in an election depends on the other nodes, so any reply can change it. */
  private void recordChanges() {
    List<NodeStatus> primaries = listStatuses().stream().filter(NodeStatus::primary).toList();
    for (NodeState node : nodes) {
      NodeStatus status = node.status;
      if (status != null) {
        List<NodeStatus> compared = new ArrayList<>(primaries);
        compared.add(status);
        boolean electing =
            nodesReportTerms
                ? NodeStatus.hasTermWithoutPrimary(compared)
                : (toolElecting && status.primary());
        roleLog.appendChange(createObservation(lastTaskMillis, status, electing));
      } else if (node.role == NodeRole.UNREACHABLE) {
        roleLog.appendChange(
            new RoleObservation(lastTaskMillis, node.name, node.role, 0, "", null, toolElecting));
      }
    }
  }

  private void detectGap() {
    long previousMillis = lastTaskMillis;
    lastTaskMillis = clock.getMillis();
    if (running && lastTaskMillis - previousMillis > GAP_MILLIS) {
      recordGap(previousMillis, /* unmeasured= */ false);
    }
  }

  /** Returns when the last takeover or stop of the controller ended, or 0. */
  public long getLastGapEndMillis() {
    detectGap();
    return lastGapEndMillis;
  }

  /** Returns whether a takeover or a stop of the controller ended at {@code millis} or later. */
  public boolean hasGapSince(long millis) {
    return lastGapEndMillis > 0 && lastGapEndMillis >= millis;
  }

  private void recordGap(long startMillis, boolean unmeasured) {
    lastGapEndMillis = lastTaskMillis;
    for (NodeState node : nodes) {
      node.role = NodeRole.UNOBSERVED;
      node.status = null;
      node.minRequestNumber = requestCount + 1;
      roleLog.appendChange(RoleObservation.ofGap(startMillis, node.name, unmeasured));
    }
  }

  private RoleObservation createObservation(long millis, NodeStatus status, boolean electing) {
    return new RoleObservation(
        millis,
        status.node(),
        getRole(status),
        nodesReportTerms ? status.term() : 0,
        status.processIdentity(),
        status.upstream(),
        electing,
        status.primary() ? status.linearLog() : null,
        /* unmeasured= */ false,
        status.primary() ? status.originTerm() : "");
  }

  private static NodeRole getRole(NodeStatus status) {
    return status.primary() ? NodeRole.PRIMARY : NodeRole.REPLICA;
  }
}
