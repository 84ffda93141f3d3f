package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.common.Endpoint;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Configures and queries the started Sentinels, of which a majority decides. */
record Sentinel(AttemptPlan plan, LocalConfiguration machine, RedisConnector connector)
    implements ManagerClient {
  /** The name of a single Sentinel. */
  static final String PROCESS_NAME = Role.FAILOVER_MANAGER.formatName(1);

  private static final String GROUP_NAME = "lossmeter";

  @Override
  public void startMonitoring() throws IOException {
    String primary = Role.DATABASE.formatName(1);
    // Sentinel's first INFO must list the replicas.
    requireCount(
        "online replicas", connector.queryInfo(primary).countOnlineReplicas(), countReplicas());
    Endpoint route = plan.resolveRoute(PROCESS_NAME, primary);
    List<List<String>> commands = new ArrayList<>();
    commands.add(
        List.of(
            "SENTINEL", "MONITOR", GROUP_NAME, route.host(), Integer.toString(route.port()), "1"));
    commands.add(List.of("SENTINEL", "SET", GROUP_NAME, "auth-pass", plan.token()));
    SentinelOptions.readOptions(plan.settings(), machine)
        .values()
        .forEach(
            (option, value) -> commands.add(List.of("SENTINEL", "SET", GROUP_NAME, option, value)));
    queryAll(
        jedis ->
            RedisConnector.runPipeline(
                jedis,
                commands.subList(jedis.sentinelMasters().isEmpty() ? 0 : 1, commands.size())));
  }

  @Override
  public void confirmMonitoring() throws IOException {
    int announcedCount = countAnnouncedReplicas();
    for (List<Map<String, String>> replicas :
        queryAll(jedis -> jedis.sentinelReplicas(GROUP_NAME))) {
      requireCount(
          "connected replicas in a Sentinel's view",
          replicas.stream()
              .filter(
                  replica ->
                      "ok".equals(replica.get("master-link-status"))
                          && "slave".equals(replica.get("flags")))
              .count(),
          announcedCount);
      requireCount("announced replicas in a Sentinel's view", replicas.size(), announcedCount);
    }
    for (Map<String, String> view : queryViews()) {
      requireCount(
          "replicas in a Sentinel's view",
          Long.parseLong(view.getOrDefault("num-slaves", "0")),
          countReplicas());
      requireCount(
          "other Sentinels in a Sentinel's view",
          Long.parseLong(view.getOrDefault("num-other-sentinels", "0")),
          listSentinels().size() - 1);
    }
  }

  @Override
  public boolean isElectionUnderWay() throws IOException {
    return isElectionUnderWay(Set.of());
  }

  /**
   * A Sentinel that has not yet learned of a failover has an older configuration epoch. Without a
   * majority, the others may all have missed one.
   */
  @Override
  public boolean isElectionUnderWay(Set<String> exitedProcesses) throws IOException {
    List<ProcessPlan> running =
        listSentinels().stream()
            .filter(process -> !exitedProcesses.contains(process.name()))
            .toList();
    if (2 * running.size() <= listSentinels().size()) {
      throw new IOException("no majority of the Sentinels is running");
    }
    List<Map<String, String>> views = queryEach(running, jedis -> jedis.sentinelMaster(GROUP_NAME));
    return views.stream().map(view -> view.getOrDefault("config-epoch", "")).distinct().count() > 1
        || views.stream()
            .anyMatch(
                view ->
                    view.getOrDefault("flags", "").matches(".*([so]_down|failover_in_progress).*"));
  }

  /** The Sentinel promotes a replica at once, and demotes the old primary only later. */
  @Override
  public CompletableFuture<Void> requestSwitchover() {
    return BlockingTasks.runAsync(
        () ->
            connector.runQuery(
                listSentinels().get(0).name(),
                RedisConnector.STATUS_TIMEOUT,
                jedis -> jedis.sentinelFailover(GROUP_NAME)));
  }

  private List<Map<String, String>> queryViews() throws IOException {
    return queryAll(jedis -> jedis.sentinelMaster(GROUP_NAME));
  }

  private <T> List<T> queryAll(RedisConnector.Query<T> query) throws IOException {
    return queryEach(listSentinels(), query);
  }

  private <T> List<T> queryEach(List<ProcessPlan> sentinels, RedisConnector.Query<T> query)
      throws IOException {
    List<T> replies = new ArrayList<>();
    for (ProcessPlan sentinel : sentinels) {
      replies.add(connector.runQuery(sentinel.name(), RedisConnector.STATUS_TIMEOUT, query));
    }
    return replies;
  }

  private List<ProcessPlan> listSentinels() {
    return plan.getProcesses(Role.FAILOVER_MANAGER);
  }

  /** A Sentinel stops listing a replica once it has read {@code replica-announced no} from it. */
  private int countAnnouncedReplicas() throws IOException {
    int count = countReplicas();
    for (ProcessPlan node : plan.getProcesses(Role.DATABASE)) {
      if ("0".equals(connector.queryInfo(node.name()).fields().get("replica_announced"))) {
        count--;
      }
    }
    return count;
  }

  private int countReplicas() {
    return plan.settings().database().nodes() - 1;
  }

  private static void requireCount(String description, long count, int expectedCount)
      throws IOException {
    if (count != expectedCount) {
      throw new IOException(
          "there are %s %s; expected %s".formatted(count, description, expectedCount));
    }
  }
}
