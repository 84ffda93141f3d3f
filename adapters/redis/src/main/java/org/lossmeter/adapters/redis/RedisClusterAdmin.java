package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.ClusterBootstrap;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.adapters.resp.RespTerms;
import org.lossmeter.adapters.sql.TermRecord;
import org.lossmeter.common.Endpoint;
import org.lossmeter.recording.ProbeCodec;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.Jedis;

/** Adds terms and role changes for the built-in failover manager. Thread-safe. */
final class RedisClusterAdmin extends RedisObserver implements ClusterAdmin {
  /**
   * Holds the node's {@link TermRecord}. The parameter is free text, has no effect under {@code
   * set-proc-title no}, is not replicated, and is durable after {@code CONFIG REWRITE}.
   */
  private static final String ROLE_PARAMETER = "proc-title-template";

  private static final String ROLE_PREFIX = "role=";
  private static final String MIN_REPLICAS = "min-replicas-to-write";

  /** Set by each promotion and replicated, so it holds the term of a node's last command. */
  private static final String LOG_TERM_KEY = ProbeCodec.RESERVED_KEY_PREFIX + "term";

  private static final String ROLE_CLIENT_NAME = "lossmeter-role-change";
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);

  private static final List<List<String>> STATUS_COMMANDS =
      List.of(
          List.of("CONFIG", "GET", ROLE_PARAMETER), List.of("GET", LOG_TERM_KEY), List.of("INFO"));

  private interface Transition {
    TermRecord applyTo(TermRecord role) throws IOException;
  }

  RedisClusterAdmin(AdapterContext context) {
    super(context);
  }

  @Override
  public void initializeCluster() throws IOException {
    super.initializeCluster();
    ClusterBootstrap.startFirstTerm(this, nodes);
  }

  /** Every offset is 0: a node has no backlog, and only {@link #fence} ranks it. */
  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return parseStatus(connector.queryInOneRoundTrip(node, STATUS_COMMANDS), node, 0);
  }

  /** The offset is the row count, because a restart can reset the replication offset to 0. */
  @Override
  public NodeStatus fence(String node, long term) throws IOException {
    changeRole(
        node, role -> role.adoptTerm(term), List.of(formatReplicaOf(RedisSetup.NO_UPSTREAM)));
    return connector.runQuery(
        node,
        COMMAND_TIMEOUT,
        jedis -> {
          long rowCount = countRows(jedis);
          return parseStatus(RedisConnector.runPipeline(jedis, STATUS_COMMANDS), node, rowCount);
        });
  }

  @Override
  public void promote(String node, long term, List<String> replicas, boolean applyBacklog)
      throws IOException {
    changeRole(
        node,
        role -> role.adoptPrimary(term, node, replicas),
        List.of(
            List.of("REPLICAOF", "NO", "ONE"),
            // No replica is connected yet. The server runs the pipeline before any client's write.
            List.of("CONFIG", "SET", MIN_REPLICAS, "0"),
            List.of("SET", LOG_TERM_KEY, Long.toString(term)),
            List.of("CONFIG", "SET", MIN_REPLICAS, connector.queryParameter(node, MIN_REPLICAS))));
  }

  @Override
  public void repoint(String node, long term, String primary) throws IOException {
    changeRole(
        node,
        role -> role.adoptPrimary(term, primary, List.of()),
        List.of(formatReplicaOf(plan.resolveRoute(node, primary))));
  }

  @Override
  public void restoreReplication(String primary) throws IOException {
    List<String> replicas = nodes.stream().filter(node -> !node.equals(primary)).toList();
    long term =
        ReplicaCatchUp.awaitReplicas(this, plan.settings().failover(), primary, replicas).term();
    super.restoreReplication(primary);
    changeRole(primary, role -> role.adoptPrimary(term, primary, replicas), List.of());
  }

  private void changeRole(String node, Transition transition, List<List<String>> roleCommands)
      throws IOException {
    connector.runQuery(
        node,
        COMMAND_TIMEOUT,
        jedis -> {
          // A stalled link may still hold an earlier change that has already passed its term check.
          jedis.clientSetname(ROLE_CLIENT_NAME);
          String clientList = jedis.clientList();
          RedisConnector.runPipeline(jedis, formatKills(clientList, ROLE_CLIENT_NAME));
          TermRecord previous = parseRole(jedis.configGet(ROLE_PARAMETER));
          TermRecord next = transition.applyTo(previous);
          byte[] role = next.formatJson().getBytes(UTF_8);
          List<List<String>> commands = new ArrayList<>();
          if (node.equals(next.primary()) && !node.equals(previous.primary())) {
            // A load connection that was idle since an earlier term would give its acks that term.
            commands.addAll(formatKills(clientList, connector.getLoadClientName()));
          }
          commands.add(
              List.of(
                  "CONFIG",
                  "SET",
                  ROLE_PARAMETER,
                  ROLE_PREFIX + Base64.getEncoder().encodeToString(role)));
          commands.addAll(roleCommands);
          commands.add(List.of("CONFIG", "REWRITE"));
          return RedisConnector.runPipeline(jedis, commands);
        });
  }

  private long countRows(Jedis jedis) {
    List<List<String>> commands =
        connector.scanKeys(jedis).stream().map(key -> List.of("LLEN", key)).toList();
    return RedisConnector.runPipeline(jedis, commands).stream().mapToLong(Long.class::cast).sum();
  }

  private static NodeStatus parseStatus(List<Object> replies, String node, long offset)
      throws IOException {
    TermRecord role = parseRole(BuilderFactory.STRING_MAP.build(replies.get(0)));
    long logTerm =
        Long.parseLong(
            Objects.requireNonNullElse(BuilderFactory.STRING.build(replies.get(1)), "0"));
    ServerInfo info = ServerInfo.parseReply(BuilderFactory.STRING.build(replies.get(2)));
    Position position = new Position(logTerm, offset);
    boolean following =
        !info.isPrimary()
            && Integer.parseInt(info.getText("master_port")) != RedisSetup.NO_UPSTREAM.port();
    return new NodeStatus(
            node,
            info.getText("run_id"),
            info.isPrimary(),
            role.term(),
            following ? role.primary() : null,
            role.replicaSet(),
            position,
            position,
            position)
        .withOriginTerm(RespTerms.findOriginTerm(info.fields()));
  }

  private static TermRecord parseRole(Map<String, String> parameters) throws IOException {
    String value = parameters.getOrDefault(ROLE_PARAMETER, "");
    return value.startsWith(ROLE_PREFIX)
        ? TermRecord.parseJson(
            new String(Base64.getDecoder().decode(value.substring(ROLE_PREFIX.length())), UTF_8))
        : TermRecord.INITIAL;
  }

  private static List<String> formatReplicaOf(Endpoint upstream) {
    return List.of("REPLICAOF", upstream.host(), Integer.toString(upstream.port()));
  }
}
