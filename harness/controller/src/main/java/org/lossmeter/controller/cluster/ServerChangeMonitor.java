package org.lossmeter.controller.cluster;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.ClusterPort;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * Keeps each node's first description that differs from the one at set-up, because a fault can end
 * the node or revert the change before the final read.
 */
public final class ServerChangeMonitor {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterPort cluster;
  private final Timers timers;
  private final ControllerLog log;
  private final Map<String, ServerObservation> changedServers = new TreeMap<>();
  private List<ServerObservation> baseline = List.of();
  private Runnable changeListener = () -> {};
  private CompletableFuture<Void> pendingChecks = Futures.createCompleted();

  public ServerChangeMonitor(ClusterPort cluster, Timers timers, ControllerLog log) {
    this.cluster = cluster;
    this.timers = timers;
    this.log = log;
  }

  /**
   * Sets the descriptions of set-up, and adopts the changes that earlier controllers saw. {@code
   * listener} runs when the ledger has decided a new one.
   */
  public void setBaseline(List<ServerObservation> servers, Runnable listener) {
    changeListener = listener;
    baseline = servers;
    servers.forEach(
        server -> log.findRecovered(createKey(server.node())).ifPresent(this::addChange));
  }

  /**
   * Call only while no fault step is in effect. The result also awaits all earlier calls, so that
   * none of them sees the change of a step that follows.
   */
  public CompletableFuture<Void> checkServers() {
    List<String> nodes =
        baseline.stream()
            .filter(server -> !server.settings().isEmpty())
            .map(ServerObservation::node)
            .filter(node -> !changedServers.containsKey(node))
            .toList();
    CompletableFuture<Void> check =
        timers
            .collectReplies(nodes, REPLY_TIMEOUT, cluster::describeServer)
            .thenCompose(
                servers ->
                    Futures.awaitAll(
                        servers.values().stream()
                            .filter(server -> !baseline.contains(server))
                            .map(this::saveChange)));
    pendingChecks = CompletableFuture.allOf(pendingChecks, check);
    return pendingChecks;
  }

  /** Returns {@code finalServers}, with the first changed description of each node that has one. */
  public List<ServerObservation> mergeChanges(List<ServerObservation> finalServers) {
    Map<String, ServerObservation> servers = new LinkedHashMap<>();
    finalServers.forEach(server -> servers.put(server.node(), server));
    servers.putAll(changedServers);
    return List.copyOf(servers.values());
  }

  public boolean hasChanges() {
    return !changedServers.isEmpty();
  }

  private CompletableFuture<Void> saveChange(ServerObservation server) {
    return log.decideValue(createKey(server.node()), server)
        .thenAccept(this::addChange)
        .thenRun(changeListener);
  }

  private void addChange(ServerObservation server) {
    changedServers.put(server.node(), server);
  }

  private static LogKey<ServerObservation> createKey(String node) {
    return new LogKey<>("server-change/" + node, ServerObservation.class);
  }
}
