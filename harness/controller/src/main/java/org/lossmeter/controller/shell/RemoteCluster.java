package org.lossmeter.controller.shell;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.observation.ServerObservation;

/** Runs each blocking call of an adapter on a thread of its own. */
final class RemoteCluster implements ClusterPort {
  private final ClusterObserver observer;
  private final ManagerClient manager;
  private final ElectionQuery elections;
  private final ServerInspection inspection;
  private final ToolSetup toolSetup;
  private final EventLoop loop;

  RemoteCluster(
      ClusterObserver observer,
      ManagerClient manager,
      ElectionQuery elections,
      ServerInspection inspection,
      ToolSetup toolSetup,
      EventLoop loop) {
    this.toolSetup = toolSetup;
    this.loop = loop;
    this.inspection = inspection;
    this.observer = observer;
    this.manager = manager;
    this.elections = elections;
  }

  @Override
  public CompletableFuture<Void> initializeCluster() {
    return BlockingTasks.runAsync(
        () -> {
          observer.initializeCluster();
          toolSetup.setUpProcesses(observer);
          manager.startMonitoring();
        });
  }

  @Override
  public CompletableFuture<Void> confirmReplication(String primary) {
    return BlockingTasks.runAsync(
        () -> {
          observer.confirmReplication(primary);
          manager.confirmMonitoring();
        });
  }

  @Override
  public CompletableFuture<Void> restoreReplication(String primary) {
    return BlockingTasks.runAsync(() -> observer.restoreReplication(primary));
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus(String node) {
    return observer.requestStatus(node, loop);
  }

  @Override
  public CompletableFuture<Boolean> isElectionUnderWay() {
    return BlockingTasks.callAsync(elections::isElectionUnderWay);
  }

  @Override
  public CompletableFuture<ServerObservation> describeServer(String node) {
    return BlockingTasks.callAsync(
        () -> inspection.extendObservation(observer.describeServer(node)));
  }

  @Override
  public CompletableFuture<Void> setApplyStalled(String node, boolean stalled) {
    return BlockingTasks.runAsync(() -> observer.getAdmin().setApplyStalled(node, stalled));
  }

  @Override
  public CompletableFuture<Void> requestSwitchover(Duration expiry) {
    return manager.requestSwitchover(expiry);
  }

  @Override
  public CompletableFuture<Void> prepareFinalRead(String node, Duration timeout) {
    return BlockingTasks.runAsync(() -> observer.prepareFinalRead(node, timeout));
  }
}
