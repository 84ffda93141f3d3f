package org.lossmeter.adapter;

import java.util.concurrent.CompletableFuture;

/** The failover manager's RPC interface. */
public interface ManagerApi {
  /** Asks for a planned change of primary. */
  CompletableFuture<Void> requestSwitchover();
}
