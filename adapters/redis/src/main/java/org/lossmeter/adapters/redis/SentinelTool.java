package org.lossmeter.adapters.redis;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.Topology;

/** {@code failover.manager: sentinel}: one Sentinel, which {@link RedisSetup} starts. */
final class SentinelTool implements FailoverTool {
  @Override
  public ManagerType getType() {
    return new ManagerType("sentinel", Duration.ofSeconds(3), false);
  }

  @Override
  public void validate(TrialSettings settings) {
    SentinelFaults.validateSteps(settings);
  }

  @Override
  public Topology extendTopology(Topology servers, TrialSettings settings) {
    return servers.addSingleManager();
  }

  @Override
  public ManagerClient createClient(AdapterContext context, EventLoopGroup group) {
    return new Sentinel(context.plan(), new RedisConnector(context), new RedisObserver(context));
  }
}
