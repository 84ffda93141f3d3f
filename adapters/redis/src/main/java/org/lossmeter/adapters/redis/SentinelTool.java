package org.lossmeter.adapters.redis;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/** The {@code failover.manager} called {@code name}: Sentinels that {@link RedisSetup} starts. */
record SentinelTool(String name, int sentinelCount) implements FailoverTool {
  static final SentinelTool SINGLE = new SentinelTool("sentinel", 1);

  /** Sentinels tell each other the servers' addresses, so several cannot use link proxies. */
  static final SentinelTool QUORUM = new SentinelTool("sentinel-quorum", 3);

  static boolean isSelected(TrialSettings settings) {
    return List.of(SINGLE.name, QUORUM.name).contains(settings.failover().manager());
  }

  @Override
  public ManagerType getType() {
    // Sentinel detects failures by PING, which a primary with a stalled disk may still answer.
    return new ManagerType(name, Duration.ofSeconds(3), true, Set.of("disk-stall"));
  }

  @Override
  public void validate(TrialSettings settings) {
    if (sentinelCount == 1) {
      SentinelFaults.validateSteps(settings);
    } else {
      ServerFaults.requireNamespaces(settings);
    }
  }

  @Override
  public Topology extendTopology(Topology servers, TrialSettings settings) {
    if (sentinelCount == 1) {
      return servers.addSingleManager();
    }
    Topology topology = servers.withPeerDiscovery();
    for (int number = 1; number <= sentinelCount; number++) {
      topology =
          topology.addProcess(
              ProcessSpec.of(Role.FAILOVER_MANAGER, number, Sentinel.PROCESS_NAME + "-" + number));
    }
    return topology;
  }

  @Override
  public ManagerClient createClient(AdapterContext context, EventLoopGroup group) {
    return new Sentinel(context.plan(), context.localConfiguration(), new RedisConnector(context));
  }

  @Override
  public boolean readsConfigurationFile() {
    return true;
  }
}
