package org.lossmeter.adapter;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The controller's access to a failover tool. Thread-safe. The methods that throw block, with a
 * timeout, and are idempotent. The defaults describe a tool that cannot be queried.
 */
public interface ManagerClient extends ManagerApi {
  /** Gives the tool its cluster. Called after {@link ClusterObserver#initializeCluster}. */
  default void startMonitoring() throws IOException {}

  /** Throws unless the tool could promote each replica. */
  default void confirmMonitoring() throws IOException {}

  /**
   * Returns whether the tool regards the primary as failed or is replacing it. An election that
   * shows in the nodes' terms is found by {@link NodeStatus#hasTermWithoutPrimary} instead.
   */
  default boolean isElectionUnderWay() throws IOException {
    return false;
  }

  /**
   * Like {@link #isElectionUnderWay()}, but need not ask {@code exitedProcesses}, which are down.
   */
  default boolean isElectionUnderWay(Set<String> exitedProcesses) throws IOException {
    return isElectionUnderWay();
  }

  @Override
  default CompletableFuture<Void> requestSwitchover() {
    return CompletableFuture.failedFuture(new IOException("the failover tool has no switchover"));
  }

  /**
   * Asks for a switchover that starts within {@code expiry} or never. The default suits a tool that
   * cannot drop a late request.
   */
  default CompletableFuture<Void> requestSwitchover(Duration expiry) {
    return requestSwitchover();
  }
}
