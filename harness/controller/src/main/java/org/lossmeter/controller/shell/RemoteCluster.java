package org.lossmeter.controller.shell;

import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.UserSql;

/** Runs each blocking call of an adapter on a thread of its own. */
final class RemoteCluster implements ClusterPort {
  private final ClusterObserver observer;
  private final ManagerClient manager;
  private final UserSql userSql;

  RemoteCluster(ClusterObserver observer, ManagerClient manager, UserSql userSql) {
    this.userSql = userSql;
    this.observer = observer;
    this.manager = manager;
  }

  @Override
  public CompletableFuture<Void> initializeCluster() {
    return BlockingTasks.runAsync(
        () -> {
          observer.initializeCluster();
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
    return BlockingTasks.callAsync(() -> observer.getStatus(node));
  }

  @Override
  public CompletableFuture<Boolean> isElectionUnderWay() {
    return BlockingTasks.callAsync(manager::isElectionUnderWay);
  }

  @Override
  public CompletableFuture<ServerObservation> describeServer(String node) {
    return BlockingTasks.callAsync(() -> addSqlDigest(observer.describeServer(node)));
  }

  /**
   * The settings hold only the name of the user's SQL. The digest keeps its versions from being
   * pooled.
   */
  private ServerObservation addSqlDigest(ServerObservation server) {
    SortedMap<String, String> settings = new TreeMap<>(server.settings());
    if (!userSql.equals(UserSql.NONE)) {
      settings.put("load_sql_sha256", Sha256.computeHex(Json.toBytes(userSql)));
    }
    return new ServerObservation(server.node(), server.version(), settings);
  }

  @Override
  public CompletableFuture<Void> setApplyStalled(String node, boolean stalled) {
    return BlockingTasks.runAsync(() -> observer.getAdmin().setApplyStalled(node, stalled));
  }

  @Override
  public CompletableFuture<Void> requestSwitchover() {
    return manager.requestSwitchover();
  }

  @Override
  public CompletableFuture<Void> prepareFinalRead(String node, Duration timeout) {
    return BlockingTasks.runAsync(() -> observer.prepareFinalRead(node, timeout));
  }
}
