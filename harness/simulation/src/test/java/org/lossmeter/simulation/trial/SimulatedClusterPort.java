package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedManager;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.Simulator;

/** The controller's access to the built-in database, with the checks of its adapter. */
final class SimulatedClusterPort implements ClusterPort {
  private static final long POLL_INTERVAL_NANOS = 50 * Simulator.MILLISECOND;

  private final SimulatedCluster<?> cluster;
  private final GroundTruth truth;
  private final ControllerLinks links;

  SimulatedClusterPort(TrialEnvironment environment, ControllerLinks links) {
    this.cluster = environment.cluster();
    this.truth = environment.truth();
    this.links = links;
  }

  @Override
  public CompletableFuture<Void> initializeCluster() {
    return runOnNode(cluster.getNodeNames().get(0), cluster::startFirstTerm);
  }

  @Override
  public CompletableFuture<Void> confirmReplication(String primary) {
    return Futures.awaitAll(
        cluster.getNodeNames().stream()
            .map(node -> links.callHost(node, () -> checkReplication(node, primary))));
  }

  @Override
  public CompletableFuture<Void> restoreReplication(String primary) {
    truth.recordRestore();
    List<String> replicas =
        cluster.getNodeNames().stream().filter(node -> !node.equals(primary)).toList();
    return getStatus(primary)
        .thenCompose(
            source ->
                Futures.awaitAll(
                        replicas.stream()
                            .map(
                                replica ->
                                    getStatus(replica)
                                        .thenAccept(status -> checkCaughtUp(status, source))))
                    .thenCompose(
                        unused ->
                            runOnNode(
                                primary,
                                () -> {
                                  for (String replica : replicas) {
                                    cluster.getNode(primary).addReplica(source.term(), replica);
                                  }
                                })));
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus(String node) {
    return links.callHost(
        node, () -> CompletableFuture.completedFuture(cluster.getNode(node).getStatus()));
  }

  /** The built-in manager's elections show in the nodes' terms. */
  @Override
  public CompletableFuture<Boolean> isElectionUnderWay() {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public CompletableFuture<ServerObservation> describeServer(String node) {
    return getStatus(node)
        .thenApply(status -> new ServerObservation(node, "simulated", new TreeMap<>()));
  }

  @Override
  public CompletableFuture<Void> setApplyStalled(String node, boolean stalled) {
    if (stalled) {
      truth.recordDisruption();
    }
    return runOnNode(
        node,
        () -> {
          truth.recordApplyStall(node, stalled);
          cluster.getNode(node).setApplyStalled(stalled);
        });
  }

  @Override
  public CompletableFuture<Void> requestSwitchover(Duration expiry) {
    truth.recordDisruption();
    return links.callHost(
        SimulatedManager.NAME, links.expireAfter(expiry, cluster.getManager()::requestSwitchover));
  }

  @Override
  public CompletableFuture<Void> prepareFinalRead(String node, Duration timeout) {
    return links.callHost(
        node, () -> awaitLogApplied(cluster.getNode(node), new CompletableFuture<>()));
  }

  private static void checkCaughtUp(NodeStatus replica, NodeStatus source) {
    if (replica.term() != source.term()
        || !source.node().equals(replica.upstream())
        || replica.diskUnverified()
        || replica.applied().compareTo(source.applied()) < 0) {
      throw new IllegalStateException(replica.node() + " has not caught up");
    }
  }

  private CompletableFuture<Void> checkReplication(String node, String primary) {
    return cluster.getNode(node).isReplicating(primary)
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(
            new IOException("no replication from " + primary + " on " + node));
  }

  private static CompletableFuture<Void> awaitLogApplied(
      SimulatedServer node, CompletableFuture<Void> result) {
    if (node.isLogApplied()) {
      result.complete(null);
    } else {
      node.getScheduler().scheduleTask(POLL_INTERVAL_NANOS, () -> awaitLogApplied(node, result));
    }
    return result;
  }

  private CompletableFuture<Void> runOnNode(String node, IoTask task) {
    return links.callHost(
        node,
        () -> {
          try {
            task.run();
            return CompletableFuture.completedFuture(null);
          } catch (RefusedCommandException e) {
            return CompletableFuture.failedFuture(e);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
