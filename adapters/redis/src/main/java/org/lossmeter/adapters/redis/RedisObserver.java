package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapter.ProbeDataCleaner;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.configuration.DirectReplication;
import org.lossmeter.adapters.resp.RespTerms;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import redis.clients.jedis.Jedis;

/**
 * The administration that changes no role, and so works under any failover manager. Thread-safe.
 */
class RedisObserver implements ClusterObserver, ProbeDataCleaner {
  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(30);
  private static final String UNUSED_CLIENT_ID = Long.toString(Long.MAX_VALUE);

  final AttemptPlan plan;
  final RedisConnector connector;
  final List<String> nodes;
  private final LocalConfiguration machine;
  private volatile boolean propagationConfirmed;

  RedisObserver(AdapterContext context) {
    plan = context.plan();
    machine = context.localConfiguration();
    connector = new RedisConnector(context);
    nodes = plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
  }

  /**
   * The first roles come from the servers' configuration files. Writes nothing, so an inspection
   * also calls it.
   */
  @Override
  public void initializeCluster() throws IOException {
    if (plan.settings().database().cluster() != null) {
      for (String node : nodes) {
        confirmPlainConnection(node);
      }
      for (String node : nodes) {
        confirmReadable(node);
        MemoryBudget.checkPlannedLoad(node, connector.queryInfo(node), plan.settings().load());
      }
      checkCascade();
    } else {
      new RedisInspector(plan.settings(), machine).confirmRunningServers(connector);
    }
  }

  /** Throws if every replica's link is up, one has a replica, and the primary lacks a replica. */
  private void checkCascade() throws IOException {
    List<String> primaries = new ArrayList<>();
    List<String> upstreams = new ArrayList<>();
    for (String node : nodes) {
      ServerInfo info = connector.queryInfo(node);
      if (info.isPrimary()) {
        primaries.add(node);
      } else if (!"up".equals(info.fields().get("master_link_status"))) {
        return;
      } else if (info.countOnlineReplicas() > 0) {
        upstreams.add(node);
      }
    }
    if (!upstreams.isEmpty()
        && primaries.size() == 1
        && connector.queryInfo(primaries.get(0)).getNumber("connected_slaves") < nodes.size() - 1) {
      throw DirectReplication.createCascadeRefusal(upstreams.get(0));
    }
  }

  @Override
  public void confirmReplication(String primary) throws IOException {
    confirmPrimary(primary);
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    ServerInfo info = connector.pollInfo(node);
    if (info.getText("role").equals("master") && !info.isPrimary()) {
      // As a replica's status, it would make the end of the loading look like a promotion.
      throw new IOException(node + " is a master that is loading its data");
    }
    String upstream =
        "up".equals(info.fields().get("master_link_status"))
            ? plan.findRouteTarget(
                node, info.getText("master_host") + ":" + info.getText("master_port"))
            : null;
    Position position = new Position(0, Long.parseLong(info.getText("master_repl_offset")));
    return new NodeStatus(
        node,
        info.getText("run_id"),
        info.isPrimary(),
        0,
        upstream,
        List.of(),
        position,
        position,
        position,
        false,
        false,
        null,
        RespTerms.findOriginTerm(info.fields()));
  }

  @Override
  public ServerObservation describeServer(String node) throws IOException {
    return new ServerObservation(
        node, connector.queryInfo(node).getVersion(), queryConfiguration(node).parameters());
  }

  /** A server executes each command as it reads it, so it has no backlog. */
  @Override
  public void prepareFinalRead(String node, Duration timeout) throws IOException {
    connector.runQuery(
        node,
        timeout,
        jedis -> {
          closeClients(jedis, connector.getLoadClientName());
          return true;
        });
  }

  @Override
  public void restoreReplication(String primary) throws IOException {
    new ReplicaRestore(plan, connector, primary)
        .restoreReplicas(nodes.stream().filter(node -> !node.equals(primary)).toList());
  }

  @Override
  public void deleteProbeData(String primary) throws IOException {
    connector.runQuery(
        primary,
        DELETE_TIMEOUT,
        jedis ->
            RedisConnector.runPipeline(
                jedis,
                connector.scanKeys(jedis).stream().map(key -> List.of("UNLINK", key)).toList()));
  }

  @Override
  public String formatDeleteCommand() {
    return "%1$s-cli --scan --pattern '%2$s*' | xargs -r %1$s-cli UNLINK"
        .formatted(plan.settings().database().type(), connector.getKeyPrefix());
  }

  @Override
  public void close() {
    // Each call closes its own connection.
  }

  /** Closes the server's other connections that are named {@code clientName}. */
  static void closeClients(Jedis jedis, String clientName) {
    RedisConnector.runPipeline(jedis, formatKills(jedis.clientList(), clientName));
  }

  /** Returns the commands of {@link #closeClients} for {@code clientList}, a CLIENT LIST reply. */
  static List<List<String>> formatKills(String clientList, String clientName) {
    return clientList
        .lines()
        .filter(client -> client.contains(" name=" + clientName + " "))
        .map(client -> client.substring("id=".length(), client.indexOf(' ')))
        .map(id -> List.of("CLIENT", "KILL", "ID", id, "SKIPME", "yes"))
        .toList();
  }

  private void confirmPlainConnection(String node) throws IOException {
    try {
      connector.queryInfo(node);
    } catch (IOException e) {
      if (!(e instanceof PermanentSetupException)
          && TlsDetection.isTlsPort(
              plan.getProcess(node).address(), RedisConnector.STATUS_TIMEOUT)) {
        throw new PermanentSetupException(node + " requires TLS; set database.tls: true", e);
      }
      throw e;
    }
  }

  /**
   * Sends each command of the final read, because ACL rules and renamed commands differ by node.
   */
  private void confirmReadable(String node) throws IOException {
    connector.queryInOneRoundTrip(
        node,
        List.of(
            List.of("CLIENT", "SETNAME", "lossmeter-check"),
            List.of("CLIENT", "LIST"),
            List.of("CLIENT", "KILL", "ID", UNUSED_CLIENT_ID),
            List.of("SCAN", "0", "MATCH", connector.getKeyPrefix() + "*", "COUNT", "1"),
            List.of("LRANGE", getCheckKey(), "0", "0")));
  }

  private String getCheckKey() {
    return connector.getKeyPrefix() + ProbeCodec.RESERVED_KEY_PREFIX + "replication";
  }

  RedisConfiguration queryConfiguration(String node) throws IOException {
    return connector.runQuery(
        node, RedisConnector.STATUS_TIMEOUT, RedisConfiguration::queryConfiguration);
  }

  /** The weakest node decides the ack point. */
  private void confirmSettings(String primary) throws IOException {
    boolean allSynced = true;
    for (String node : nodes) {
      RedisConfiguration configuration = queryConfiguration(node);
      SettingConflict conflict = configuration.findConflict(plan.settings());
      if (conflict != null) {
        throw conflict.toSetupException(node);
      }
      allSynced &= configuration.findUnsyncedParameter(plan.settings()) == null;
    }
    if (allSynced && plan.settings().replication().ackPoint() == AckPoint.RECEIVE) {
      throw new SettingConflict(
              RedisConfiguration.APPEND_FSYNC, "always", "replication.ack_point must be fsync")
          .toSetupException(primary);
    }
  }

  private void confirmPrimary(String primary) throws IOException {
    confirmSettings(primary);
    ServerInfo info = connector.queryInfo(primary);
    if (!info.isPrimary() || info.countOnlineReplicas() < nodes.size() - 1) {
      throw new IOException(
          primary
              + " has role "
              + info.getText("role")
              + " and "
              + info.countOnlineReplicas()
              + " online replicas");
    }
    for (String node : nodes) {
      ServerInfo nodeInfo = connector.queryInfo(node);
      if (!node.equals(primary)
          && !(nodeInfo.getText("master_link_status").equals("up")
              && nodeInfo.getText("master_replid").equals(info.getText("master_replid")))) {
        throw new IOException(node + " is not replicating from " + primary);
      }
    }
    if (!propagationConfirmed) {
      confirmPropagation(primary);
      propagationConfirmed = true;
    }
  }

  /**
   * After a full resynchronization, a replica is "online" up to a second before it gets commands.
   * Not repeated under load, where waiting for the replicas would hide their lag from a fault.
   */
  private void confirmPropagation(String primary) throws IOException {
    long confirmationCount =
        connector.runQuery(
            primary,
            RedisConnector.STATUS_TIMEOUT,
            jedis -> {
              jedis.rpush(getCheckKey(), "check");
              if (plan.settings().load().waitForFsync()) {
                // Fails permanently if the server or the account lacks the command.
                jedis.waitAOF(0, 0, 1);
              }
              return jedis.waitReplicas(
                  nodes.size() - 1, RedisConnector.STATUS_TIMEOUT.toMillis() / 2);
            });
    if (confirmationCount < nodes.size() - 1) {
      throw new IOException(
          "only " + confirmationCount + " replicas confirmed a write to " + primary);
    }
    for (String node : nodes) {
      // A replica also confirms a command that it does not know.
      if (connector
          .runQuery(node, RedisConnector.STATUS_TIMEOUT, jedis -> jedis.lrange(getCheckKey(), 0, 0))
          .isEmpty()) {
        throw new PermanentSetupException(
            node + " confirmed an RPUSH without storing it; check rename-command");
      }
    }
  }
}
