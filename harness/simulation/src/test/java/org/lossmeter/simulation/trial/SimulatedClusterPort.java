package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapters.builtin.NodeReports;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedManager;
import org.lossmeter.simulation.database.SimulatedNode;
import org.lossmeter.simulation.kernel.Simulator;

/** The controller's access to the built-in database, with the checks of its adapter. */
final class SimulatedClusterPort implements ClusterPort {
  private static final long POLL_INTERVAL_NANOS = 50 * Simulator.MILLISECOND;

  private final SimulatedCluster cluster;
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
            .map(
                node ->
                    requestReport(node).thenAccept(report -> checkReplication(report, primary))));
  }

  @Override
  public CompletableFuture<Void> restoreReplication(String primary) {
    truth.recordRestore(cluster.listPrimaries());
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
                                    cluster
                                        .getNode(primary)
                                        .getDatabase()
                                        .addReplica(source.term(), replica);
                                  }
                                })));
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus(String node) {
    return requestReport(node).thenApply(NodeReports::convertToStatus);
  }

  /** The built-in manager's elections show in the nodes' terms. */
  @Override
  public CompletableFuture<Boolean> isElectionUnderWay() {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public CompletableFuture<ServerObservation> describeServer(String node) {
    return requestReport(node)
        .thenApply(report -> new ServerObservation(node, "simulated", new TreeMap<>()));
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
          cluster.getNode(node).getDatabase().setApplyStalled(stalled);
        });
  }

  @Override
  public CompletableFuture<Void> requestSwitchover() {
    truth.recordDisruption();
    return links.callHost(SimulatedManager.NAME, cluster.getManager()::requestSwitchover);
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

  private void checkReplication(NodeReport report, String primary) {
    boolean replicating =
        report.node().equals(primary)
            ? report.primary()
                && report.effectiveMode() == cluster.getOptions().settings().replication().mode()
            : report.caughtUp() && report.connectedPeers().contains(primary);
    if (!replicating) {
      throw new IllegalStateException("no replication from " + primary + ": " + report);
    }
  }

  private static CompletableFuture<Void> awaitLogApplied(
      SimulatedNode node, CompletableFuture<Void> result) {
    if (node.getDatabase().createReport().logApplied()) {
      result.complete(null);
    } else {
      node.getScheduler().scheduleTask(POLL_INTERVAL_NANOS, () -> awaitLogApplied(node, result));
    }
    return result;
  }

  private CompletableFuture<NodeReport> requestReport(String node) {
    return links.callHost(
        node,
        () ->
            CompletableFuture.completedFuture(cluster.getNode(node).getDatabase().createReport()));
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
