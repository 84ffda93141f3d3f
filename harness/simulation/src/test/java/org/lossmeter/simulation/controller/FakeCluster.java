package org.lossmeter.simulation.controller;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.recording.observation.ServerObservation;

/** Nodes whose roles the test sets. A node without a status is unreachable. */
final class FakeCluster implements ClusterPort {
  LinearLog linearLog = LinearLog.WITHOUT_POSITION;
  final Set<String> stalledNodes = new TreeSet<>();
  final Set<String> silentNodes = new TreeSet<>();
  final List<String> preparedNodes = new ArrayList<>();
  @Nullable IOException preparationFailure;
  @Nullable IOException replicationFailure;
  @Nullable IOException restoreFailure;
  Runnable restoreListener = () -> {};
  int confirmationCount;
  int switchoverCount;
  boolean electing;
  boolean toolReachable = true;

  String version = "1";
  String fsync = "on";

  /** Whether the files of database-1 alone make it wait for a replica. */
  boolean primarySynchronous;

  /** The offset in each status that is set from now on. */
  long offset;

  private final Map<String, NodeStatus> statuses = new TreeMap<>();
  private final Map<String, Runnable> lateReplyByNode = new TreeMap<>();

  FakeCluster() {
    setPrimary("database-1", 1, "first");
    setReplica("database-2", 1, "database-1");
    setReplica("database-3", 1, "database-1");
  }

  void setPrimary(String node, long term, String processIdentity) {
    setStatus(node, processIdentity, true, term, null);
  }

  /** A replica without an {@code upstream} is fenced. */
  void setReplica(String node, long term, @Nullable String upstream) {
    setStatus(node, "first", false, term, upstream);
  }

  /** Promotes {@code primary} and repoints every other reachable node. */
  void electPrimary(String primary, long term) {
    List.copyOf(statuses.keySet()).forEach(node -> setReplica(node, term, primary));
    setPrimary(primary, term, "first");
  }

  void removeNode(String node) {
    statuses.remove(node);
  }

  /** Answers the last request to the silent {@code node} with its status at that request. */
  void deliverLateReply(String node) {
    lateReplyByNode.remove(node).run();
  }

  /** Returns the reply to an admission probe, unless {@code node} is a running primary. */
  Optional<ProbeReply> findProbeFailure(String node) {
    NodeStatus status = statuses.get(node);
    if (silentNodes.contains(node)) {
      return Optional.of(ProbeReply.SILENT);
    }
    if (status == null) {
      return Optional.of(ProbeReply.DISCONNECTED);
    }
    return status.primary() ? Optional.empty() : Optional.of(ProbeReply.REFUSED);
  }

  Optional<String> findPrimary() {
    return statuses.values().stream().filter(NodeStatus::primary).map(NodeStatus::node).findFirst();
  }

  @Override
  public CompletableFuture<Void> initializeCluster() {
    return Futures.createCompleted();
  }

  @Override
  public CompletableFuture<Void> confirmReplication(String primary) {
    confirmationCount++;
    return replicationFailure == null
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(replicationFailure);
  }

  @Override
  public CompletableFuture<Void> restoreReplication(String primary) {
    restoreListener.run();
    return restoreFailure == null
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(restoreFailure);
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus(String node) {
    NodeStatus status = statuses.get(node);
    if (silentNodes.contains(node)) {
      CompletableFuture<NodeStatus> reply = new CompletableFuture<>();
      lateReplyByNode.put(node, () -> reply.complete(status));
      return reply;
    }
    return status == null
        ? CompletableFuture.failedFuture(new IOException(node + " refused the connection"))
        : CompletableFuture.completedFuture(status);
  }

  @Override
  public CompletableFuture<Boolean> isElectionUnderWay() {
    return toolReachable
        ? CompletableFuture.completedFuture(electing)
        : CompletableFuture.failedFuture(new IOException("the tool refused the connection"));
  }

  @Override
  public CompletableFuture<ServerObservation> describeServer(String node) {
    return CompletableFuture.completedFuture(
        new ServerObservation(
            node,
            version,
            new TreeMap<>(
                primarySynchronous && node.equals("database-1")
                    ? Map.of("fsync", fsync, "synchronous", "on")
                    : Map.of("fsync", fsync))));
  }

  @Override
  public CompletableFuture<Void> setApplyStalled(String node, boolean stalled) {
    if (stalled) {
      stalledNodes.add(node);
    } else {
      stalledNodes.remove(node);
    }
    return Futures.createCompleted();
  }

  @Override
  public CompletableFuture<Void> requestSwitchover(Duration expiry) {
    switchoverCount++;
    return Futures.createCompleted();
  }

  @Override
  public CompletableFuture<Void> prepareFinalRead(String node, Duration timeout) {
    preparedNodes.add(node);
    return preparationFailure == null
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(preparationFailure);
  }

  private void setStatus(
      String node, String processIdentity, boolean primary, long term, @Nullable String upstream) {
    Position position = new Position(term, offset);
    statuses.put(
        node,
        new NodeStatus(
            node,
            processIdentity,
            primary,
            term,
            upstream,
            List.of(),
            position,
            position,
            position,
            false,
            false,
            linearLog));
  }
}
