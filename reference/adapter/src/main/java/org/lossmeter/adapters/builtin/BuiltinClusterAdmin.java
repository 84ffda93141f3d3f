package org.lossmeter.adapters.builtin;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapters.ClusterBootstrap;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.common.Json;
import org.lossmeter.common.Polling;
import org.lossmeter.database.protocol.Command;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.Role;

/** Administers built-in database nodes through their own commands. Thread-safe. */
final class BuiltinClusterAdmin implements ClusterAdmin {
  private static final Duration MIN_STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);

  private final ConnectionPool pool;
  private final List<String> nodes;
  private final ReplicationMode requestedMode;
  private final FailoverSettings failover;

  /** Follows the detection timeout, so that a probe does not discard a reply that is in time. */
  private final Duration statusTimeout;

  BuiltinClusterAdmin(AdapterContext context) {
    pool = new ConnectionPool(context);
    nodes = context.plan().getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
    requestedMode = context.plan().settings().replication().mode();
    failover = context.plan().settings().failover();
    long detectionMillis = failover.detectionTimeout().toMillis();
    statusTimeout =
        Duration.ofMillis(
            Math.max(
                MIN_STATUS_TIMEOUT.toMillis(),
                Math.min(detectionMillis, COMMAND_TIMEOUT.toMillis())));
  }

  @Override
  public void initializeCluster() throws IOException {
    ClusterBootstrap.startFirstTerm(this, nodes);
  }

  @Override
  public void confirmReplication(String primary) throws IOException {
    List<String> replicas = listOtherNodes(primary);
    NodeReport report = requestReport(primary, Command.STATUS, List.of());
    if (!report.primary()
        || report.effectiveMode() != requestedMode
        || !report.replicaSet().containsAll(replicas)) {
      throw new IOException(
          primary
              + " is not replicating to "
              + replicas
              + " in mode "
              + requestedMode
              + ": "
              + report);
    }
    for (String replica : replicas) {
      NodeReport replicaReport = requestReport(replica, Command.STATUS, List.of());
      if (!replicaReport.caughtUp() || !replicaReport.connectedPeers().contains(primary)) {
        throw new IOException(
            replica + " is not replicating from " + primary + ": " + replicaReport);
      }
    }
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return NodeReports.convertToStatus(requestReport(node, Command.STATUS, List.of()));
  }

  @Override
  public CompletableFuture<NodeStatus> requestStatus(String node, EventLoop loop) {
    return pool.sendCommand(node, List.of(Command.STATUS.name()), statusTimeout, loop)
        .thenApply(reply -> NodeReports.convertToStatus(Json.fromBytes(reply, NodeReport.class)));
  }

  @Override
  public NodeStatus fence(String node, long term) throws IOException {
    return NodeReports.convertToStatus(requestReport(node, Command.FENCE, List.of(term)));
  }

  @Override
  public void promote(String node, long term, List<String> replicas, boolean applyBacklog)
      throws IOException {
    List<Object> arguments = new ArrayList<>(List.of(term, applyBacklog));
    arguments.addAll(replicas);
    requestReport(node, Command.PROMOTE, arguments);
  }

  @Override
  public void repoint(String node, long term, String primary) throws IOException {
    requestReport(node, Command.REPOINT, List.of(term, primary));
  }

  @Override
  public void setApplyStalled(String node, boolean stalled) throws IOException {
    requestReport(node, Command.STALLAPPLY, List.of(stalled));
  }

  /** A node runs this build and takes its settings from the attempt's plan, so it reports none. */
  @Override
  public ServerObservation describeServer(String node) {
    return new ServerObservation(node, BuiltinAdapter.TYPE, new TreeMap<>());
  }

  @Override
  public void prepareFinalRead(String node, Duration timeout) throws IOException {
    pool.executeCommand(
        node, List.of(Command.DISCONNECT.name(), BuiltinAdapter.LOAD_CLIENT_NAME), timeout);
    Polling.awaitCondition(
        node + " to apply its log",
        timeout,
        IOException::new,
        () -> requestReport(node, Command.STATUS, List.of()).logApplied());
  }

  @Override
  public void restoreReplication(String primary) throws IOException {
    List<String> replicas = listOtherNodes(primary);
    // The second pass covers the writes during a long first one, which would stall sync
    // replication.
    ReplicaCatchUp.awaitReplicas(this, failover, primary, replicas);
    long term = ReplicaCatchUp.awaitReplicas(this, failover, primary, replicas).term();
    for (String replica : replicas) {
      requestReport(primary, Command.ADDREPLICA, List.of(term, replica));
    }
  }

  @Override
  public void close() {
    pool.close();
  }

  private List<String> listOtherNodes(String node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }

  private NodeReport requestReport(String node, Command command, List<?> arguments)
      throws IOException {
    List<String> request =
        Stream.concat(Stream.of(command), arguments.stream()).map(String::valueOf).toList();
    Duration timeout = command == Command.STATUS ? statusTimeout : COMMAND_TIMEOUT;
    return Json.getMapper()
        .readValue(pool.executeCommand(node, request, timeout), NodeReport.class);
  }
}
