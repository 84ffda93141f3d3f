package com.example;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/** {@code failover.manager: sentinel-quorum}: a Sentinel beside each server; a majority decides. */
final class SentinelQuorum implements FailoverTool {
  private static final String GROUP = "example";

  /** Sentinels that detect a failure at the same moment would each vote for themselves. */
  private static final long DETECTION_STAGGER_MILLIS = 700;

  /** After this timeout a Sentinel would replace each replica's route with the direct address. */
  private static final Duration FAILOVER_TIMEOUT = Duration.ofDays(20);

  @Override
  public ManagerType getType() {
    return new ManagerType("sentinel-quorum", Duration.ofSeconds(2), false);
  }

  /** Sentinels share the servers' addresses with each other, so they cannot use link proxies. */
  @Override
  public void validate(TrialSettings settings) {
    TargetBinding binding = new TargetBinding(settings, Role.DATABASE.formatName(1));
    for (FaultStep step : ServerFaults.listSteps(settings)) {
      ExampleAdapter.refuseIf(
          step.action().isLinkFault()
              && Stream.concat(
                      binding.resolveTargets(step).stream(), binding.resolvePeers(step).stream())
                  .anyMatch(process -> binding.getRole(process) == Role.FAILOVER_MANAGER),
          "step " + step.name() + ", a fault of a Sentinel's links");
    }
  }

  @Override
  public Topology extendTopology(Topology servers, TrialSettings settings) {
    Topology topology = servers;
    for (ProcessSpec server : servers.processes()) {
      topology =
          topology.addProcess(
              ProcessSpec.of(
                      Role.FAILOVER_MANAGER, server.number(), "failover-manager-" + server.number())
                  .withNode(server.node())
                  .withStartsAfter(List.of(server.name())));
    }
    return topology;
  }

  @Override
  public ManagerClient createClient(AdapterContext context, EventLoopGroup group) {
    return new Client(context.plan(), new ExampleCluster(context));
  }

  private record Client(AttemptPlan plan, ExampleCluster cluster) implements ManagerClient {
    @Override
    public void startMonitoring() throws IOException {
      ProcessPlan primary = plan.getProcesses(Role.DATABASE).get(0);
      cluster.confirmReplication(primary.name());
      List<ProcessPlan> sentinels = plan.getProcesses(Role.FAILOVER_MANAGER);
      for (ProcessPlan sentinel : sentinels) {
        long detectionMillis =
            plan.settings().failover().detectionTimeout().toMillis()
                + DETECTION_STAGGER_MILLIS * (sentinel.number() - 1);
        cluster.runQuery(
            sentinel.name(),
            jedis -> {
              if (jedis.sentinelMasters().isEmpty()) {
                jedis.sentinelMonitor(
                    GROUP,
                    primary.address().host(),
                    primary.address().port(),
                    sentinels.size() / 2 + 1);
              }
              return jedis.sentinelSet(
                  GROUP,
                  Map.of(
                      "auth-pass",
                      plan.token(),
                      "down-after-milliseconds",
                      Long.toString(detectionMillis),
                      "failover-timeout",
                      Long.toString(FAILOVER_TIMEOUT.toMillis())));
            });
      }
    }

    @Override
    public void confirmMonitoring() throws IOException {
      String expectedCount = Integer.toString(plan.settings().database().nodes() - 1);
      for (Map<String, String> view : queryViews()) {
        if (!expectedCount.equals(view.get("num-slaves"))
            || !expectedCount.equals(view.get("num-other-sentinels"))) {
          throw new IOException(
              "a Sentinel has not discovered " + expectedCount + " replicas and other Sentinels");
        }
      }
    }

    @Override
    public boolean isElectionUnderWay() throws IOException {
      return queryViews().stream().anyMatch(view -> !"master".equals(view.get("flags")));
    }

    private List<Map<String, String>> queryViews() throws IOException {
      List<Map<String, String>> views = new ArrayList<>();
      for (ProcessPlan sentinel : plan.getProcesses(Role.FAILOVER_MANAGER)) {
        views.add(cluster.runQuery(sentinel.name(), jedis -> jedis.sentinelMaster(GROUP)));
      }
      return views;
    }
  }
}
