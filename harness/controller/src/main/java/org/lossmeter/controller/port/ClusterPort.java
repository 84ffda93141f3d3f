package org.lossmeter.controller.port;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * The system under test: the asynchronous forms of {@link org.lossmeter.adapter.ClusterAdmin} and
 * {@link org.lossmeter.adapter.ManagerClient}.
 */
public interface ClusterPort {
  CompletableFuture<Void> initializeCluster();

  CompletableFuture<Void> confirmReplication(String primary);

  CompletableFuture<Void> restoreReplication(String primary);

  CompletableFuture<NodeStatus> getStatus(String node);

  /** Fails if the failover tool is unreachable. */
  CompletableFuture<Boolean> isElectionUnderWay();

  CompletableFuture<ServerObservation> describeServer(String node);

  CompletableFuture<Void> setApplyStalled(String node, boolean stalled);

  CompletableFuture<Void> requestSwitchover(Duration expiry);

  CompletableFuture<Void> prepareFinalRead(String node, Duration timeout);
}
