package org.lossmeter.controller.shell;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ManagerApi;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.observation.ServerObservation;

/** Runs each blocking call of an adapter on a thread of its own. */
final class RemoteCluster implements ClusterPort {
  private final ClusterAdmin admin;
  private final ManagerApi manager;

  RemoteCluster(ClusterAdmin admin, ManagerApi manager) {
    this.admin = admin;
    this.manager = manager;
  }

  @Override
  public CompletableFuture<Void> initializeCluster() {
    return BlockingTasks.runAsync(admin::initializeCluster);
  }

  @Override
  public CompletableFuture<Void> confirmReplication(String primary) {
    return BlockingTasks.runAsync(() -> admin.confirmReplication(primary));
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus(String node) {
    return BlockingTasks.callAsync(() -> admin.getStatus(node));
  }

  @Override
  public CompletableFuture<Boolean> isElectionUnderWay() {
    return BlockingTasks.callAsync(admin::isElectionUnderWay);
  }

  @Override
  public CompletableFuture<ServerObservation> describeServer(String node) {
    return BlockingTasks.callAsync(() -> admin.describeServer(node));
  }

  @Override
  public CompletableFuture<Void> setApplyStalled(String node, boolean stalled) {
    return BlockingTasks.runAsync(() -> admin.setApplyStalled(node, stalled));
  }

  @Override
  public CompletableFuture<Void> requestSwitchover() {
    return manager.requestSwitchover();
  }

  @Override
  public CompletableFuture<Void> prepareFinalRead(String node, Duration timeout) {
    return BlockingTasks.runAsync(() -> admin.prepareFinalRead(node, timeout));
  }
}
