package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Role;

/**
 * Configures the Sentinel of {@code failover.manager: sentinel}, which decides alone (quorum 1).
 */
record Sentinel(AttemptPlan plan, RedisConnector connector, RedisObserver observer)
    implements ManagerClient {
  static final String PROCESS_NAME = Role.FAILOVER_MANAGER.formatName(1);

  private static final String GROUP_NAME = "lossmeter";

  /**
   * Each replica knows the primary by the address of its own link proxy. After this timeout,
   * Sentinel would replace that address with its own, and link faults would miss the replica.
   */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofDays(20);

  @Override
  public void startMonitoring() throws IOException {
    String primary = Role.DATABASE.formatName(1);
    // Sentinel's first INFO must list the replicas.
    observer.confirmReplication(primary);
    Endpoint route = plan.resolveRoute(PROCESS_NAME, primary);
    List<List<String>> commands =
        List.of(
            List.of(
                "SENTINEL",
                "MONITOR",
                GROUP_NAME,
                route.host(),
                Integer.toString(route.port()),
                "1"),
            List.of(
                "SENTINEL",
                "SET",
                GROUP_NAME,
                "auth-pass",
                plan.token(),
                "down-after-milliseconds",
                Long.toString(plan.settings().failover().detectionTimeout().toMillis()),
                "failover-timeout",
                Long.toString(FAILOVER_TIMEOUT.toMillis())));
    connector.runQuery(
        PROCESS_NAME,
        RedisConnector.STATUS_TIMEOUT,
        jedis ->
            jedis.sentinelMasters().isEmpty()
                ? RedisConnector.runPipeline(jedis, commands)
                : List.of());
  }

  @Override
  public void confirmMonitoring() throws IOException {
    int expectedReplicaCount = plan.settings().database().nodes() - 1;
    long replicaCount =
        connector
            .runQuery(
                PROCESS_NAME,
                RedisConnector.STATUS_TIMEOUT,
                jedis -> jedis.sentinelReplicas(GROUP_NAME))
            .stream()
            .filter(replica -> "ok".equals(replica.get("master-link-status")))
            .count();
    if (replicaCount != expectedReplicaCount) {
      throw new IOException(
          "Sentinel sees "
              + replicaCount
              + " connected replicas; expected "
              + expectedReplicaCount);
    }
  }

  @Override
  public boolean isElectionUnderWay() throws IOException {
    String flags =
        connector
            .runQuery(
                PROCESS_NAME,
                RedisConnector.STATUS_TIMEOUT,
                jedis -> jedis.sentinelMaster(GROUP_NAME))
            .getOrDefault("flags", "");
    return Stream.of("s_down", "o_down", "failover_in_progress").anyMatch(flags::contains);
  }
}
