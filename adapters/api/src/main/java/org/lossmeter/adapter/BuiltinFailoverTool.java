package org.lossmeter.adapter;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.rpc.RpcClient;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.Topology;

/** {@code failover.manager: builtin}. */
final class BuiltinFailoverTool implements FailoverTool {
  // Neither the harness nor an adapter is compiled against the system under test.
  private static final LaunchCommand COMMAND =
      new LaunchCommand.JavaMain("org.lossmeter.failover.FailoverManagerMain", 64, 32);

  @Override
  public ManagerType getType() {
    return ManagerType.BUILTIN;
  }

  @Override
  public Topology extendTopology(Topology servers, TrialSettings settings) {
    return servers.addSingleManager();
  }

  @Override
  public LaunchCommand prepareLaunch(ProcessConfiguration process, NodeLauncher nodeLauncher) {
    return COMMAND;
  }

  @Override
  public ManagerClient createClient(AdapterContext context, EventLoopGroup group) {
    RpcClient<ManagerApi> manager =
        RpcClient.create(
            ManagerApi.class, context.dialer(), Role.FAILOVER_MANAGER.formatName(1), group);
    return new ManagerClient() {
      @Override
      public CompletableFuture<Void> requestSwitchover(Duration expiry) {
        return manager.getProxy(expiry).requestSwitchover();
      }
    };
  }
}
